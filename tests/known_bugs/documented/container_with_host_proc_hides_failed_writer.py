"""In a container with its own process ids and the machine's /proc, the output of a failed background writer is saved.

With --control, the container mounts its own /proc.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    wrapper = "unshare --pid --fork" + (" --mount-proc" if IS_CONTROL else "")
    task = make_task("write", "(echo half; sleep 3; exit 3) > out/x &", wrapper=wrapper)
    files = run_job(cluster, [task], exit_code=None)
    if cluster.get_status(1)["state"] == "finished":
        return f"the job delivered {files}, although the writer exited with 3"


run_scenario(show_bug)
