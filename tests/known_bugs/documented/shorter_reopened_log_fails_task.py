"""With keep_logs, a complete reopened log uses a retry if it fills the pipe and is shorter in the second attempt.

The task has no retries. With --control, it has the same size in both.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    choose_size = "size=1M" if IS_CONTROL else "[ -p /dev/stdout ] && size=1M || size=2M"
    command = f"{choose_size}; dd if=/dev/zero bs=$size count=1 status=none >> /dev/stdout; echo a > out/x"
    if "t/x" not in run_job(cluster, [make_task("t", command, keep_logs=True)], exit_code=None):
        return "the task failed, although its log is complete"


run_scenario(show_bug)
