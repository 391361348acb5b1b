"""Under a wrapper that holds a pipe, a command that handles the SIGTERM of `timeout` and exits with 0 fails.

With --control, the wrapper is `timeout` alone.
"""

from pipe_wrapper import PIPE_WRAPPER
from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    wrapper = [*([] if IS_CONTROL else PIPE_WRAPPER), "timeout", "--preserve-status", "2"]
    command = "trap 'sleep 0.5; echo checkpoint > out/x; exit 0' TERM; sleep 30 & wait"
    if run_job(cluster, [make_task("t", command, wrapper=wrapper)], exit_code=None) != {"t/x": "checkpoint\n"}:
        return f"the task has state={cluster.get_tasks(1)['t']['state']}"


run_scenario(show_bug)
