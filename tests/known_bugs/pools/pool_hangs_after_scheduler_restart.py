"""A pool never starts a worker again if all its workers have ended during an outage of the scheduler.

The restarted scheduler awaits the journaled workers and answers the pool with `is_recovering`. While all workers are
silent it declares none lost, so the wait has no end. With --control, the scheduler is back before the time limit.

Duration: 60 s
"""

from pool_support import list_pool_process_groups, make_pool_command, start_pool
from scenario import IS_CONTROL, holds_within, run_scenario, wait_until

TASK_COUNT = 20
TIMEOUT_SECONDS = 40


def show_bug(cluster):
    cluster.start_scheduler("--protect=worker")
    command = make_pool_command(cluster, "--cpus", 1, "--time-limit", "12s", "--drain-timeout", "4s")
    pool = start_pool(cluster, "pool", 2, command)
    job_id = int(cluster.run("submit", "--array", f"1-{TASK_COUNT}", "--", "sleep", "1").stdout)
    wait_until(lambda: cluster.get_status(job_id)["task_counts"]["finished"] >= 2)
    cluster.kill_scheduler()
    if not IS_CONTROL:
        wait_until(lambda: not list_pool_process_groups(cluster))
    cluster.start_scheduler()
    request_count = cluster.read_log("pool").count("requested allocation")
    if holds_within(lambda: cluster.get_status(job_id)["state"] == "finished", TIMEOUT_SECONDS):
        return None
    status = cluster.get_status(job_id)
    return (
        f"{TIMEOUT_SECONDS} s after the restart: finished={status['task_counts']['finished']} of {TASK_COUNT}, "
        f"pool_is_running={pool.poll() is None}, "
        f"new_allocation_count={cluster.read_log('pool').count('requested allocation') - request_count}, "
        f"worker_states={[row['state'] for row in cluster.get_json('workers')]}, notes={status['notes']}"
    )


run_scenario(show_bug)
