"""A scheduler outage counts towards a `timeout` in the command, so the task fails and uses a retry.

With --control, the scheduler keeps running.
"""

import time

from scenario import IS_CONTROL, make_task, run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler("--lease", "1s")
    cluster.start_worker()
    started = cluster.directory / "started"
    command = f"touch {started} out/x; timeout 8 sh -c 'for step in $(seq 40); do sleep 0.1; done'"
    job_id = cluster.submit([make_task("work", command, results=[])])
    wait_until(started.exists)
    if not IS_CONTROL:
        cluster.kill_scheduler()
        time.sleep(9)
        cluster.start_scheduler("--lease", "1s")
    cluster.run("wait", job_id, exit_code=None)
    return cluster.get_status(job_id)["errors"]


run_scenario(show_bug)
