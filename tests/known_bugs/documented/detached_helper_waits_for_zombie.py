"""A helper in a session of its own never sees the exit of the last process of the task's session.

With --control, the helper stays in the task's session.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    command = f"(sleep 2; echo a > out/x) & {'' if IS_CONTROL else 'setsid'} tail --pid=$! -f /dev/null &"
    if run_job(cluster, [make_task("t", command, background_timeout="8s")], exit_code=None) != {"t/x": "a\n"}:
        return cluster.get_status(1)["errors"][0]


run_scenario(show_bug)
