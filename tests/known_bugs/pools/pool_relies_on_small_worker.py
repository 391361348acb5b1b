"""A pool lets the holder of a needed file leave if any other worker exists, even one that is too small for the file.

The drain cannot end and gets no successor, so the file is lost at each time limit. With --control, the small worker is
absent.

Duration: 35 s
"""

import time

from pool_support import make_pool_command, start_pool
from scenario import IS_CONTROL, run_scenario, wait_until

TIME_LIMIT_SECONDS = 20


def show_bug(cluster):
    cluster.start_scheduler()
    if not IS_CONTROL:
        cluster.start_worker("--disk-limit", "8MiB", name="small", cpus=1)
    options = ["--cpus", 2, "--disk-limit", "200MiB", "--time-limit", f"{TIME_LIMIT_SECONDS}s", "--drain-timeout", "4s"]
    start_pool(cluster, "pool", 2, make_pool_command(cluster, *options))
    task = {"name": "t", "command": "head -c 20M /dev/urandom > out/o", "outputs": ["o"], "results": ["o"], "cpus": 2}
    # Without a collector, the result stays on the workers, as would the outputs of a held job.
    job_id = cluster.submit([task])
    wait_until(lambda: cluster.get_status(job_id)["state"] == "collecting")
    time.sleep(TIME_LIMIT_SECONDS + 10)
    rerun_count = cluster.get_status(job_id)["rerun_count"]
    states = [row["state"] for row in cluster.get_json("workers")]
    message = f"rerun_count={rerun_count} after a time limit, and worker_states={states}"
    if rerun_count > 0:
        return message


run_scenario(show_bug)
