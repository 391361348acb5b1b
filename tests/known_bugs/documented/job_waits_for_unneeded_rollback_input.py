"""A rerun that would repeat its bytes waits for more disk space, to keep a `never` output that only a rollback reads.

With --control, that output has 1 MB instead of 45 MB.

Duration: 28 s
"""

from rollback_input_job import make_job
from scenario import holds_within, run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler("--protect=none", "--lease=1s")
    cluster.start_worker("--disk-limit", "90MB")
    job_id = cluster.submit(make_job(cluster.directory, is_split_random=False))
    wait_until((cluster.directory / "replica-was-deleted").exists)
    if not holds_within(lambda: cluster.get_status(job_id)["state"] == "collecting", 25):
        status = cluster.get_status(job_id)
        return f"after 25 leases, the job has state={status['state']} and notes={status['notes']}"


run_scenario(show_bug)
