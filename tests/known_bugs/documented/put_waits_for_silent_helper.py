"""A put of the log of `exec > run.log` waits for a helper that has only inherited that stdout.

With --control, the stdout of the helper is /dev/null.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    redirection = "> /dev/null" if IS_CONTROL else ""
    command = f"exec > run.log; sleep 600 {redirection} & sleep 1; echo a; handoff put x run.log; kill $!"
    if run_job(cluster, [make_task("t", command, background_timeout="5s")], exit_code=None) != {"t/x": "a\n"}:
        return "the put failed at background_timeout"


run_scenario(show_bug)
