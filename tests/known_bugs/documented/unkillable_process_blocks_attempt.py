"""An attempt outlasts its `timeout` without a limit while the worker cannot kill one of its processes.

That process belongs to another user, as after sudo. With --control, the worker may kill it.
"""

from scenario import IS_CONTROL, holds_within, make_task, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.launchers["worker"] = [] if IS_CONTROL else ["setpriv", "--bounding-set=-kill"]
    cluster.start_worker(name="worker")
    job_id = cluster.submit([make_task("task", "setpriv --reuid=65534 sleep 30; touch out/x", timeout="2s")])
    if not holds_within(lambda: cluster.get_status(job_id)["state"] == "failed", 20):
        return "the attempt with timeout=2s still runs after 20 s"


run_scenario(show_bug)
