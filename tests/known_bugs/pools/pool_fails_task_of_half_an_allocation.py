"""A pool fails a task that needs 55% of an allocation, although the equal tasks of its step finish.

After one task, a worker has 45% of its time left. No worker has more, so it gets a task that is known to take longer,
and that counts as an attempt of over 40%. Meanwhile the successor takes a new task, and so the same task meets this
three times. With --control, the tasks need 70% of an allocation, so the futile attempts are too short to count.

Duration: 80 s
"""

from pool_support import make_pool_command, start_pool
from scenario import IS_CONTROL, run_scenario

TASK_COUNT = 4
# A worker ends its tasks half of --drain-timeout before its time limit.
LIFETIME_SECONDS = 20
TASK_SECONDS = LIFETIME_SECONDS * (0.7 if IS_CONTROL else 0.55)


def show_bug(cluster):
    cluster.start_scheduler()
    options = ["--cpus", 1, "--time-limit", f"{LIFETIME_SECONDS + 1}s", "--drain-timeout", "2s"]
    start_pool(cluster, "pool", 1, make_pool_command(cluster, *options))
    result = cluster.run("run", "--array", f"1-{TASK_COUNT}", "--", "sleep", TASK_SECONDS, exit_code=None, timeout=300)
    counts = cluster.get_status(1)["task_counts"]
    errors = [line for line in result.stderr.splitlines() if "time limits have ended" in line]
    message = f"task_seconds={TASK_SECONDS:.0f}, finished={counts['finished']}, failed={counts['failed']}: {errors}"
    if result.returncode != 0:
        return message


run_scenario(show_bug)
