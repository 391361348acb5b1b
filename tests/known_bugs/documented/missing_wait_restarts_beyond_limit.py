"""A restart of the scheduler starts --missing-input-timeout anew for a job's lost objects beyond the first 1,000.

With --control, the job has 100 such objects.
"""

import time

from scenario import IS_CONTROL, holds_within, make_task, run_scenario, wait_until

OUTPUT_COUNT = 100 if IS_CONTROL else 1100


def show_bug(cluster):
    cluster.start_scheduler("--lease=1s", "--missing-input-timeout=15s", "--protect=none")
    holder = cluster.start_worker("--ephemeral", name="holder")
    outputs = [f"o{index:04}" for index in range(OUTPUT_COUNT)]
    command = f"cd out; touch o{{0000..{OUTPUT_COUNT - 1:04}}}"
    inputs = {"all": "make/*", "first": f"make/{outputs[0]}", "last": f"make/{outputs[-1]}"}
    job = [make_task("make", command, outputs=outputs, results=[], rerun="never")]
    job_id = cluster.submit(job + [make_task(name, "true", pattern, cpus=64) for name, pattern in inputs.items()])
    cluster.wait_for_task(job_id, "make", "finished")
    holder.kill()
    cluster.start_worker(name="other")
    wait_until(lambda: "cannot be recomputed" in str(cluster.get_status(job_id)["notes"]))
    time.sleep(10)
    cluster.kill_scheduler()
    cluster.start_scheduler("--lease=1s", "--missing-input-timeout=15s", "--protect=none")
    cluster.wait_for_task(job_id, "first", "failed")
    if not holds_within(lambda: cluster.get_tasks(job_id)["last"]["state"] == "failed", 5):
        return "the consumer of the last object still waits 5 s after that of the first has failed"


run_scenario(show_bug)
