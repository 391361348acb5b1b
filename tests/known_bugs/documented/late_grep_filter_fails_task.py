"""`cmd > out/x 2> >(grep ... >&2)` without a match fails if the command exits before the filter has applied `>&2`.

A loop delays the filter, as a loaded machine does. With --control, the filter has `|| true`.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    log_filter = f"for ((i = 0; i < 30000; ++i)); do :; done; grep -v WARN >&2{' || true' if IS_CONTROL else ''}"
    if run_job(cluster, [make_task("call", f"echo a > out/x 2> >({log_filter})")], exit_code=None) != {"call/x": "a\n"}:
        return "the task failed, although its output is complete"


run_scenario(show_bug)
