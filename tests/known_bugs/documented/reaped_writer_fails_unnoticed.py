"""A background writer fails and the command's plain `wait` hides that, so its truncated output is delivered.

With --control, the command waits for that process by its id.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    command = "(echo first; exit 3) > out/x & wait" + (" $!" if IS_CONTROL else "")
    results = run_job(cluster, [make_task("write", command)], exit_code=None)
    if cluster.get_status(1)["state"] == "finished":
        return f"the job finished with {results}"


run_scenario(show_bug)
