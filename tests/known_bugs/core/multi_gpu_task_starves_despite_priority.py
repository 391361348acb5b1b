"""A task with several GPUs starves behind tasks of a lower priority.

Promise: A job with a higher priority must get free slots first.
Two workers have 8 CPUs and gpu=4. Job 1 has 2,000 tasks with gpu = 1. Job 2 has priority = 10 and one task with gpu =
4.
With --control, the task of job 2 requests cpus = 8 instead.

Duration: 60 s
"""

import subprocess
import sys

from cluster import Cluster, wait_until

is_control = "--control" in sys.argv

with Cluster() as cluster:
    cluster.start_scheduler()
    for name in ["w0", "w1"]:
        cluster.start_worker(name, "--cpus", 8, "--resource", "gpu=4", "--disk-limit", "1GB")
    cluster.wait_for_workers("w0", "w1")
    cluster.run_command(
        "submit",
        cluster.write_file(
            "narrow.toml",
            """
[axes]
index = 2000

[tasks.narrow]
for = ["index"]
resources = { gpu = 1 }
command = "sleep 1.$((RANDOM % 10))"
""",
        ),
    )

    def count_finished_tasks():
        return cluster.query_json("status", 1)["task_counts"]["finished"]

    wait_until(lambda: count_finished_tasks() >= 16, 30, "16 finished tasks of job 1")
    client = cluster.start_process(
        "client",
        "run",
        cluster.write_file(
            "wide.toml",
            f"""
priority = 10

[tasks.wide]
{"cpus = 8" if is_control else "resources = { gpu = 4 }"}
command = "true"
""",
        ),
    )
    first_count = count_finished_tasks()
    try:
        exit_code = client.wait(60)
    except subprocess.TimeoutExpired:
        exit_code = None
    overtaking_count = count_finished_tasks() - first_count

if exit_code != 0:
    print(f"BUG: task wide has not run after 60 s, and {overtaking_count} tasks of priority 0 have overtaken it")
    sys.exit(1)
print(f"OK: task wide ran after {overtaking_count} tasks of job 1")
