"""`--max-workers 0` exits with 0 and does not end a pool that has no allocation, so the old pool serves the next job.

The scheduler forgets the takeover when the second command disconnects, which is before the first one's next request.
With --control, the pool has a worker at that time, so the second command lasts longer.

Duration: 15 s
"""

import time

from pool_support import list_pool_process_groups, make_pool_command, start_pool
from scenario import IS_CONTROL, run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler()
    command = make_pool_command(cluster, "--cpus", 2)
    pool = start_pool(cluster, "pool", 4, command)
    cluster.run("run", "--array", "1-4", "--", "sleep", "1")
    if not IS_CONTROL:
        wait_until(lambda: not list_pool_process_groups(cluster))
        time.sleep(0.7)
    # The old pool asks every 200 ms, so one of its requests may fall into the few milliseconds of the second command.
    exit_code = start_pool(cluster, "ending-pool", 0, command).wait(90)
    assert exit_code == 0, cluster.read_log("ending-pool")
    time.sleep(2)
    request_count = cluster.read_log("pool").count("requested allocation")
    cluster.run("submit", "--array", "1-8", "--", "sleep", "5")
    time.sleep(3)
    new_count = cluster.read_log("pool").count("requested allocation") - request_count
    message = f"after --max-workers 0: old_pool_is_running={pool.poll() is None}, new_allocation_count={new_count}"
    if pool.poll() is None or new_count > 0:
        return message


run_scenario(show_bug)
