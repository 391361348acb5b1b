"""A worker that starts on a temporarily full file system counts as small, so a `never` output is read with one copy.

With --control, the file system becomes full after the worker's start, and the consumer waits for the second copy.
"""

from scenario import IS_CONTROL, MEGABYTE, holds_within, make_task, mount_privately, run_scenario, wait_until


def show_bug(cluster):
    disk, started = cluster.directory / "disk", cluster.directory / "started"
    disk.mkdir()
    mount_privately("--types", "tmpfs", "--options", "size=100M", "tmpfs", disk)
    cluster.start_scheduler()
    cluster.start_worker("--resource", "first=1")

    def fill_disk():
        (disk / "filler").write_bytes(bytes(95 * 2**20))

    if not IS_CONTROL:
        fill_disk()
    cluster.spawn("second", "worker", "--name", "second", "--directory", disk / "worker")
    cluster.wait_for_workers(["second"])
    if IS_CONTROL:
        fill_disk()
    wait_until(lambda: min(row["disk_limit_bytes"] for row in cluster.get_json("workers")) < 10 * MEGABYTE)
    keys = {"results": [], "resources": {"first": 1}}
    producer = make_task("produce", "head -c 20MB /dev/zero > out/x", rerun="never", **keys)
    job_id = cluster.submit([producer, make_task("consume", f"touch {started} out/x", "produce/x", **keys)])
    wait_until(lambda: started.exists() or cluster.workers["worker-0"].list_replicas(20 * MEGABYTE))
    if holds_within(started.exists, 10):
        return "the consumer ran while the second worker had no space for a copy of its input"
    (disk / "filler").unlink()
    cluster.wait_for_task(job_id, "consume", "finished")


run_scenario(show_bug)
