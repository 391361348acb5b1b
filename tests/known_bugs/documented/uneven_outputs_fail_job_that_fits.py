"""A job whose depth-first order fits fails for space, because the outputs of its tasks differ greatly in size.

The scheduler divides the hint of each `split` evenly among its outputs, so it overestimates the depth-first order and
chooses one that stores both outputs of `expand` at once. With --control, two splits keep that error small.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario

SPLIT_COUNT = 2 if IS_CONTROL else 10
SMALL_NAMES = [f"small-{index}" for index in range(9)]


def make_writer(name, size_megabytes, *inputs, outputs=("x",)):
    command = f"cd out; touch {' '.join(outputs)}; head -c {size_megabytes}MB /dev/zero > x"
    return make_task(name, command, *inputs, outputs=outputs, results=[], disk=f"{size_megabytes * 1000 + 100}kB")


def show_bug(cluster):
    cluster.start_scheduler("--lease=1s")
    cluster.start_worker("--disk-limit", "100MB", cpus=1)
    tasks = [make_writer("source", 0), make_writer("index", 45)]
    for index in range(2):
        tasks += [make_writer(f"expand-{index}", 35, "source/x")]
        tasks += [make_writer(f"reduce-{index}", 0, f"expand-{index}/x", "index/x")]
    for index in range(SPLIT_COUNT):
        tasks += [make_writer(f"split-{index}", 30, outputs=["x", *SMALL_NAMES])]
        tasks += [make_writer(f"read-large-{index}", 0, f"split-{index}/x")]
    for index in range(SPLIT_COUNT):
        tasks += [make_writer(f"read-small-{index}", 0, *(f"split-{index}/{name}" for name in SMALL_NAMES))]
    run_job(cluster, tasks, exit_code=None)
    if (status := cluster.get_status(1))["state"] == "failed":
        return f"a job with a depth-first peak of 81 MB failed on a disk of 100 MB: {status['errors']}"


run_scenario(show_bug)
