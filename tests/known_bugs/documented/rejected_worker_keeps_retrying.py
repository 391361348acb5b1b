"""A worker whose access file has a secret that the scheduler rejects keeps retrying instead of exiting.

With --control, the file has the scheduler's secret.
"""

from scenario import IS_CONTROL, holds_within, run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler("--lease=1s")
    other_file = cluster.directory / "other.access"
    cluster.run("access", "create", "--scheduler", cluster.address, "--output", other_file)
    worker = cluster.start_worker("--access", cluster.access_file if IS_CONTROL else other_file, wait=False)

    def has_joined_or_exited():
        return worker.process.poll() is not None or cluster.get_json("workers")

    wait_until(lambda: has_joined_or_exited() or "secret" in cluster.read_log(worker.name))
    if not holds_within(has_joined_or_exited, 20):
        return f"the worker still runs 20 s after its rejection: {cluster.read_log(worker.name)}"


run_scenario(show_bug)
