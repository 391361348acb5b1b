"""A job that needs the sum of two equal disks fails after one worker's crash, instead of waiting for its return.

Each `read` needs `barrier`, which needs every `write`, so the job stores 90 MiB at once.
With --control, no worker crashes.

Duration: 30 s
"""

from scenario import IS_CONTROL, holds_within, make_task, make_wait_command, run_scenario

OPTION = "--disk-limit=70MiB"


def show_bug(cluster):
    gate = cluster.directory / "gate"
    cluster.start_scheduler("--lease=2s")
    workers = [cluster.start_worker(OPTION) for _ in range(2)]
    tasks = [make_task("prepare", f"{make_wait_command(gate)}; touch out/x", results=[], disk="1MiB")]
    # The bytes differ between runs, so that an output cannot be deleted and recomputed after `barrier`.
    command = "head -c 15M /dev/urandom > out/x; cksum out/x > out/sum"
    keys = {"outputs": ["x", "sum"], "results": [], "disk": "16MiB"}
    tasks += [make_task(f"write-{index}", command, "prepare/x", **keys) for index in range(6)]
    tasks += [make_task("barrier", "touch out/x", *(f"write-{index}/sum" for index in range(6)), disk="1MiB")]
    tasks += [
        make_task(f"read-{index}", "touch out/x", f"write-{index}/x", "barrier/x", disk="1MiB") for index in range(6)
    ]
    job_id = cluster.submit(tasks)
    cluster.spawn("collect", "collect", job_id, "--results", cluster.directory / "results")
    cluster.wait_for_task(job_id, "prepare", "running")
    if not IS_CONTROL:
        workers[0].kill()
        cluster.wait_for_workers([workers[0].name], "lost")
    gate.touch()
    holds_within(lambda: cluster.get_status(job_id)["state"] in ("failed", "finished"), 25)
    if (status := cluster.get_status(job_id))["state"] == "failed":
        return f"the job failed within 25 s of the crash: {status['errors']}"
    print(f"state={status['state']}")


run_scenario(show_bug)
