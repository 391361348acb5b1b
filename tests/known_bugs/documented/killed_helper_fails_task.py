"""A task fails although its output is complete, because a helper that the command has killed exits with code 1.

Release 0.4.0 saves the output. With --control, the command waits for the helper.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario

HELPER = "(trap 'sleep 0.5; exit 1' TERM; touch started; while :; do sleep 0.1; done)"


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    command = f"{HELPER} & until [ -e started ]; do sleep 0.02; done; echo a > out/x; kill $!"
    task = make_task("t", f"{command}; wait $! || true" if IS_CONTROL else command)
    if run_job(cluster, [task], exit_code=None) != {"t/x": "a\n"}:
        return cluster.get_status(1)["errors"][0]


run_scenario(show_bug)
