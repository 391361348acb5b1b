"""A job that fits the disk waits without end while a job that needs a GPU keeps its last copies there.

With --control, the first job stores 1 MB instead of 60 MB.
"""

from scenario import IS_CONTROL, holds_within, make_task, run_scenario


def show_bug(cluster):
    cluster.start_scheduler("--lease=1s")
    cluster.start_worker("--disk-limit", "100MB")
    producer = make_task("produce", f"head -c {1 if IS_CONTROL else 60}MB /dev/zero > out/x", results=[])
    consumer = make_task("train", "touch out/x", "produce/x", resources={"gpu": 1})
    cluster.wait_for_task(cluster.submit([producer, consumer]), "produce", "finished")
    job_id = cluster.submit([make_task("write", "head -c 60MB /dev/zero > out/x", results=[], disk="61MB")])
    if not holds_within(lambda: cluster.get_status(job_id)["state"] == "finished", 35):
        return f"a job of 61 MB has not finished after 35 leases: {cluster.get_status(job_id)['notes']}"


run_scenario(show_bug)
