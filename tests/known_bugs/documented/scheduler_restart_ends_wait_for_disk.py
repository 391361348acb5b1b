"""A scheduler restart ends the wait for a crashed worker with the largest disk, so a job that needs that disk fails.

With --control, the scheduler keeps running.

Duration: 30 s
"""

from scenario import IS_CONTROL, holds_within, make_task, make_wait_command, run_scenario


def show_bug(cluster):
    gate = cluster.directory / "gate"
    cluster.start_scheduler("--lease=2s")
    large_worker = cluster.start_worker("--disk-limit=400MiB", name="large")
    tasks = [
        make_task("prepare", f"{make_wait_command(gate)}; touch out/x", results=[]),
        make_task("align", "head -c 50M /dev/zero > out/x", "prepare/x", disk="51MiB"),
    ]
    cluster.start_worker("--disk-limit=40MiB", name="small")
    job_id = cluster.submit(tasks)
    cluster.wait_for_task(job_id, "prepare", "running")
    large_worker.kill()
    cluster.wait_for_workers(["large"], "lost")
    if not IS_CONTROL:
        cluster.kill_scheduler()
        cluster.start_scheduler()
    gate.touch()
    holds_within(lambda: cluster.get_status(job_id)["state"] == "failed", 25)
    cluster.start_worker("--disk-limit=400MiB", name="large")
    if cluster.run("collect", job_id, "--results", cluster.directory / "results", exit_code=None).returncode != 0:
        return f"the job failed before the worker returned: {cluster.get_status(job_id)['errors']}"


run_scenario(show_bug)
