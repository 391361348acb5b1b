"""If `wrapper` and `command` are both lists, a container ends before its writer, and the truncated result is delivered.

With --control, `wrapper` is a string.

Requires: bwrap
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario

CONTAINER = "bwrap --die-with-parent --unshare-pid --dev-bind / / --proc /proc"


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    command = ["bash", "-c", "echo first > out/x; (sleep 2; echo second) >> out/x &"]
    task = make_task("write", command, wrapper=CONTAINER if IS_CONTROL else CONTAINER.split())
    results = run_job(cluster, [task], exit_code=None)
    if cluster.get_status(1)["state"] == "finished" and results != {"write/x": "first\nsecond\n"}:
        return f"the job finished with {results}"


run_scenario(show_bug)
