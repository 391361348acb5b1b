"""A job that fits, and that only admission refuses, waits without end while another job's result is uncollected.

Its hints add up to 92 MB of a disk of 100 MB, of which a job that needs a GPU holds 10 MB. Each task fits with its hint
and its actual input. With --control, the result of 2 bytes is collected.
"""

from scenario import IS_CONTROL, holds_within, make_task, run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler("--lease=1s")
    cluster.start_worker("--disk-limit", "100MB")
    first_id = cluster.submit([make_task("write", "echo 1 > out/x")])
    wait_until(lambda: cluster.get_status(first_id)["state"] == "collecting")
    if IS_CONTROL:
        cluster.run("collect", first_id, "--results", cluster.directory / "results")
    gpu_tasks = [
        make_task("prepare", "head -c 10MB /dev/zero > out/x", results=[], disk="11MB"),
        make_task("train", "touch out/x", "prepare/x", disk="1kB", resources={"gpu": 1}),
    ]
    cluster.wait_for_task(cluster.submit(gpu_tasks), "prepare", "finished")
    keys = {"results": [], "disk": "46MB"}
    job_id = cluster.submit(
        [make_task("produce", "echo 1 > out/x", **keys), make_task("consume", "echo 2 > out/x", "produce/x", **keys)]
    )
    if not holds_within(lambda: cluster.get_status(job_id)["state"] == "finished", 35):
        return f"a job that writes 4 bytes has not finished after 35 leases: {cluster.get_status(job_id)['notes']}"


run_scenario(show_bug)
