"""A `rerun = "never"` task without a `disk` hint that writes to its input runs twice, although a copy fits the disk.

The input has 22 MB with --disk-limit=100MB. With --control, the task has a hint.
"""

from scenario import IS_CONTROL, count_lines, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler("--protect=none")
    cluster.start_worker("--disk-limit=100MB")
    counter = cluster.directory / "counter"
    command = f"echo >> {counter}; echo row >> in/p/x; touch out/x"
    keys = {"disk": "1MB"} if IS_CONTROL else {}
    job = [
        make_task("p", "head -c 22MB /dev/zero > out/x", results=[], disk="23MB"),
        make_task("publish", command, "p/x", wrapper=["env"], rerun="never", **keys),
    ]
    run_job(cluster, job)
    if (run_count := count_lines(counter)) != 1:
        return f"without a fault, the never task had run_count={run_count}"


run_scenario(show_bug)
