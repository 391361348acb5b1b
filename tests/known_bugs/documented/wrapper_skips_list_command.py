"""A task without outputs succeeds although its `wrapper` never runs its list `command`.

With --control, `command` is a string.
"""

from scenario import IS_CONTROL, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    task = {"name": "check", "wrapper": "source /dev/null", "command": "false" if IS_CONTROL else ["false"]}
    run_job(cluster, [{**task, "retries": 0}], exit_code=None)
    if cluster.get_status(1)["state"] == "finished":
        return "the job finished, although its only command is `false`"


run_scenario(show_bug)
