"""A job never ends if its result is on an unreachable worker and no reachable worker has space for it.

With --control, the reachable worker has space.
"""

from scenario import IS_CONTROL, MEGABYTE, holds_within, make_task, run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler("--lease=1s")
    cluster.create_data_link("holder").is_refusing = True
    cluster.add_worker("holder")
    job_id = cluster.submit([make_task("write", "head -c 5MB /dev/zero > out/x", disk="6MB")])
    wait_until(lambda: cluster.get_status(job_id)["state"] == "collecting")
    cluster.add_worker("reachable", disk_limit=(100 if IS_CONTROL else 2) * MEGABYTE)
    collector = cluster.spawn("collector", "collect", job_id, "--results", cluster.directory / "results")
    if not holds_within(lambda: collector.poll() is not None, 35):
        return f"the job has neither finished nor failed after 35 leases: {cluster.get_status(job_id)['notes']}"


run_scenario(show_bug)
