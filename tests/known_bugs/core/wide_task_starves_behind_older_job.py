"""A task with many CPUs starves behind an older job, and the worker then runs one task at a time.

Promise: A task that needs many CPUs must not starve.
One worker has 4 CPUs. Job 1 has 1,000 tasks of one CPU and under 1 s. Job 2, with the same priority, has one task with
cpus = 4, which must start once the running tasks have ended.
With --control, job 2 has priority = 1.

Duration: 60 s
"""

import subprocess
import sys
import time

from cluster import Cluster, wait_until

is_control = "--control" in sys.argv

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("w0", "--cpus", 4, "--disk-limit", "1GB")
    cluster.wait_for_workers("w0")
    cluster.run_command("submit", "--array", "1-1000", "--", "bash", "-c", "sleep 0.$((RANDOM % 5 + 5))")

    def count_finished_tasks():
        return cluster.query_json("status", 1)["task_counts"]["finished"]

    wait_until(lambda: count_finished_tasks() >= 8, 30, "8 finished tasks of job 1")
    job_path = cluster.write_file(
        "wide.toml",
        f"""
priority = {int(is_control)}

[tasks.wide]
cpus = 4
command = "true"
""",
    )
    first_count, started_at = count_finished_tasks(), time.monotonic()
    client = cluster.start_process("client", "run", job_path)
    try:
        exit_code = client.wait(60)
    except subprocess.TimeoutExpired:
        exit_code = None
    overtaking_count = count_finished_tasks() - first_count
    print(
        f"job 1 finished {overtaking_count} tasks in "
        f"{time.monotonic() - started_at:.0f} s; 4 CPUs finish 5.7 per second"
    )
    print(cluster.run_command("jobs").stdout)

if exit_code != 0:
    print(f"BUG: task wide has not run after 60 s, and {overtaking_count} tasks have overtaken it")
    sys.exit(1)
print("OK: task wide ran")
