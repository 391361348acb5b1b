"""`tool > out/x 2> >(grep ... >&2)` fails its task if the filter passes no line and runs in a subshell.

The subshell inherits out/x as its stdout, and so counts as a writer. With --control, the redirections are swapped.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario

FILTERS = {"grep": "grep -v WARN", "two-greps": "grep -v WARN | grep -v INFO", "sed": "grep ERROR | sed s/^/tool:/"}


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    tool = "sh -c 'echo WARN >&2; echo a'"
    tasks = []
    for name, log_filter in FILTERS.items():
        redirections = ["> out/x", f"2> >({log_filter} >&2)"]
        command = " ".join([tool, *(reversed(redirections) if IS_CONTROL else redirections)])
        tasks += [make_task(f"{name}-{index}", command) for index in range(20)]
    results = run_job(cluster, tasks, exit_code=None)
    if names := [task["name"] for task in tasks if f"{task['name']}/x" not in results]:
        return f"{len(names)} of {len(tasks)} tasks failed, although their outputs are complete: {names[:5]}"


run_scenario(show_bug)
