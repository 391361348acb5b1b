"""With keep_logs and rerun = "never", `> /dev/stderr` erases the earlier text of the delivered log.

With --control, the command writes `>&2`.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    cluster.start_worker()
    command = f"echo a > out/x; echo first >&2; echo second {'>&2' if IS_CONTROL else '> /dev/stderr'}"
    results = run_job(cluster, [make_task("t", command, rerun="never", keep_logs=True)])
    if results["t/stderr.log"] != "first\nsecond\n":
        return f"the job finished with {results}"


run_scenario(show_bug)
