"""Under a wrapper that holds a pipe, a `grep` filter of stderr without a match fails a task with a background writer.

With --control, there is no wrapper.
"""

from pipe_wrapper import PIPE_WRAPPER
from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    command = "exec 2> >(grep ERROR >&2); { echo a; sleep 0.5; echo b; } > out/x & sleep 0.2"
    task = make_task("t", command, **({} if IS_CONTROL else {"wrapper": PIPE_WRAPPER}))
    if run_job(cluster, [task], exit_code=None) != {"t/x": "a\nb\n"}:
        return f"the task has state={cluster.get_tasks(1)['t']['state']}"


run_scenario(show_bug)
