"""In a container with its own process ids, a background writer that crashes leaves a truncated result with exit code 0.

With --control, the container shares the worker's process ids.

Requires: bwrap
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    wrapper = ["bwrap", "--dev-bind", "/", "/", *([] if IS_CONTROL else ["--unshare-pid", "--proc", "/proc"])]
    command = "(echo first; sleep 2; kill -SEGV $BASHPID; echo second) > out/x &"
    results = run_job(cluster, [make_task("write", command, wrapper=wrapper)], exit_code=None)
    if cluster.get_status(1)["state"] == "finished":
        return f"the job finished with {results}"


run_scenario(show_bug)
