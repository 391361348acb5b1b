"""In a container, a subshell that fails with code 1 within 1 s and runs no program passes for the command's grep.

With --control, the command names no grep.

Requires: bwrap
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    writer = "read -t 0.5 line <> pipe || false; echo b >> out/x"
    command = f"echo a | {'cat' if IS_CONTROL else 'grep a'} > out/x; mkfifo pipe; sleep 0.1; ({writer}) &"
    wrapper = "bwrap --die-with-parent --unshare-pid --dev-bind / / --proc /proc"
    if results := run_job(cluster, [make_task("t", command, wrapper=wrapper)], exit_code=None):
        return f"the job finished with {results}"


run_scenario(show_bug)
