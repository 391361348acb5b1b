"""`2> >(grep ... | awk ...)` without a match fails a task if `awk` still runs at the command's exit.

With --control, the filter has `|| true`.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    log_filter = f"grep ERROR | awk 1 >&2{' || true' if IS_CONTROL else ''}"
    command = f"exec 2> >({log_filter}); echo a > out/x; sleep 0.5; sleep 1 &"
    if run_job(cluster, [make_task("t", command)], exit_code=None) != {"t/x": "a\n"}:
        return "the task failed, although its output is complete"


run_scenario(show_bug)
