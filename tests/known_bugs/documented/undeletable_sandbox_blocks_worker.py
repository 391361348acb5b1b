"""One sandbox that cannot be deleted keeps its worker from taking any work after the next reconnect.

The task leaves an immutable file. With --control, it leaves an ordinary one.

Requires: chattr
"""

from scenario import IS_CONTROL, holds_within, make_task, mount_privately, run_job, run_scenario


def show_bug(cluster):
    (cluster.directory / "worker").mkdir()
    mount_privately("--types", "tmpfs", "tmpfs", cluster.directory / "worker")
    cluster.start_scheduler()
    cluster.start_worker(name="worker")
    run_job(cluster, [make_task("first", f"touch out/x scratch; chattr {'-i' if IS_CONTROL else '+i'} scratch")])
    cluster.kill_scheduler()
    cluster.start_scheduler()
    job_id = cluster.submit([{"name": "second", "command": "true"}])
    if not holds_within(lambda: cluster.get_status(job_id)["state"] == "finished", 20):
        return f"the next job has not run after 20 s; the worker is {cluster.get_json('workers')[0]['state']}"


run_scenario(show_bug)
