"""A job that fits hangs on an idle, empty worker while any other job has an uncollected result.

Promise: A job whose peak fits in half of one worker's --disk-limit must finish.
One worker has --disk-limit 100MB. Job 1 was submitted without --results, so its result of 1 byte waits for a collector.
Job 2 has 3 samples, each of which writes 49 MB that the next task counts.
With --control, job 1 has no result.

Duration: 80 s
"""

import subprocess
import sys

from cluster import Cluster, wait_until

is_control = "--control" in sys.argv

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("w0", "--cpus", 1, "--disk-limit", "100MB")
    cluster.wait_for_workers("w0")
    cluster.run_command(
        "submit",
        cluster.write_file(
            "first.toml",
            f"""
[tasks.tiny]
outputs = ["o"]
results = {"[]" if is_control else '["o"]'}
command = "echo > out/o"
""",
        ),
    )
    wait_until(lambda: cluster.get_task_states(1) == {"tiny": "finished"}, 30, "task tiny of job 1")
    client = cluster.start_process(
        "client",
        "run",
        cluster.write_file(
            "second.toml",
            """
[axes]
sample = 3

[tasks.make]
for = ["sample"]
outputs = ["o"]
command = "head -c 49000000 /dev/zero > out/o"

[tasks.count]
for = ["sample"]
inputs = ["make/o"]
outputs = ["n"]
results = ["n"]
command = "wc -c < in/make/o > out/n"
""",
        ),
        "--results",
        "results",
    )
    try:
        exit_code = client.wait(75)
    except subprocess.TimeoutExpired:
        exit_code = None
    print(cluster.get_task_states(2))
    print("notes:", cluster.query_json("status", 2)["notes"])
    print(cluster.run_command("workers").stdout)

if exit_code != 0:
    print(f"BUG: job 2 starts no task on an idle, empty worker (exit_code={exit_code} after 75 s)")
    sys.exit(1)
print("OK: job 2 finished")
