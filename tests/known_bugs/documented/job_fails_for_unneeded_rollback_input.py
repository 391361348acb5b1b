"""A job fails and is held to keep a `never` output for a rollback, although its rerun would repeat its bytes.

With --control, that output has 1 MB instead of 45 MB.

Duration: 38 s
"""

from rollback_input_job import make_job
from scenario import run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler("--lease=1s")
    cluster.start_worker("--disk-limit", "90MB")
    job_id = cluster.submit(make_job(cluster.directory, is_split_random=False))
    wait_until((cluster.directory / "replica-was-deleted").exists)
    wait_until(lambda: cluster.get_status(job_id)["state"] != "running")
    if (status := cluster.get_status(job_id))["state"] != "collecting":
        return f"the job has state={status['state']} and errors={status['errors']}"


run_scenario(show_bug)
