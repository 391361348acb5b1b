"""In a background subshell, a program that starts and fails with code 1 between two samples passes for an earlier grep.

With --control, the program runs for 3 s before it fails.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    program = "sh -c 'sleep 3; exit 1'" if IS_CONTROL else "/bin/false"
    writer = f"grep a > rows; {program}; echo b >> out/x"
    command = f"echo a > out/x; exec 3> >({writer}); echo a >&3; sleep 2.5 >&3 & sleep 0.5"
    if results := run_job(cluster, [make_task("t", command)], exit_code=None):
        return f"the job finished with {results}"


run_scenario(show_bug)
