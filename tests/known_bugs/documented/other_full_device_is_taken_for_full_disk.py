"""On a worker with less than 1 GiB free, "No space left on device" about another device repeats a task 12 times.

The worker is suspended after each attempt. With --control, the task fails with another message.
"""

from scenario import IS_CONTROL, make_task, mount_privately, run_scenario, wait_until


def show_bug(cluster):
    (cluster.directory / "worker").mkdir()
    mount_privately("--types", "tmpfs", "--options", "size=400M", "tmpfs", cluster.directory / "worker")
    cluster.start_scheduler()
    cluster.start_worker(name="worker")
    job_id = cluster.submit([make_task("write", "false" if IS_CONTROL else "echo 1 > /dev/full")])
    wait_until(lambda: (status := cluster.get_status(job_id))["state"] == "failed" or status["attempt_count"] > 1)
    if cluster.get_status(job_id)["attempt_count"] > 1:
        return "the task with retries=0 runs again, although its worker's file system has 400 MiB free"


run_scenario(show_bug)
