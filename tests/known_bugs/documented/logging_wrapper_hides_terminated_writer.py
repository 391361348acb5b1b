"""Under a wrapper that sends stderr through a filter, the output of a writer that SIGTERM ends is saved.

With --control, the wrapper has no pipe.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    wrapper = "nice" if IS_CONTROL else "exec 2> >(tee log >&2) &&"
    command = "timeout --preserve-status 1.2 bash -c 'echo first; sleep 20; echo second' > out/x & sleep 0.2"
    results = run_job(cluster, [make_task("t", command, wrapper=wrapper)], exit_code=None)
    if results:
        return f"the job finished with {results}"


run_scenario(show_bug)
