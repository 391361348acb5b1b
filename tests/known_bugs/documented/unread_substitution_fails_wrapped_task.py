"""In a container, SIGPIPE of a `<(...)` that only supplied input fails a task whose shell has an output open.

With --control, the output is open only for `head`.

Requires: bwrap
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    reader = "head -n 1 <(echo a; sleep 0.6; seq 1000000)"
    command = f"{reader} > out/x" if IS_CONTROL else f"exec 3> out/x; {reader} >&3"
    task = make_task("t", command, wrapper="bwrap --dev-bind / / --unshare-pid --proc /proc")
    if run_job(cluster, [task], exit_code=None) != {"t/x": "a\n"}:
        return "the task failed, although its output is complete"


run_scenario(show_bug)
