"""A scheduler restart continues a job that `max_failed_tasks` has stopped.

Promise: Once max_failed_tasks tasks have failed, no task starts.
A task fails because it outgrows every disk. With max_failed_tasks = 1 the job stops, and waits for a collector. After a
scheduler restart no task may start. With --control the task fails with an exit code instead.
"""

import time

from cluster import IS_CONTROL, Cluster, exit_with_verdict, wait_until

FAILING_COMMAND = "exit 1" if IS_CONTROL else "head -c 80000000 /dev/zero > out/o; sleep 1"

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("w0", "--cpus", 1, "--disk-limit", "50MB")
    cluster.wait_for_workers("w0")
    job_path = cluster.write_file(
        "job.toml",
        f"""
max_failed_tasks = 1

[axes]
sample = ["a", "b", "c", "d"]

[tasks.first]
outputs = ["o"]
results = ["o"]
command = "echo > out/o"

[tasks.failing]
inputs = ["first/o"]
outputs = ["o"]
retries = 0
command = "{FAILING_COMMAND}"

[tasks.later]
for = ["sample"]
optional_inputs = ["failing/o"]
command = "echo start >> {cluster.directory}/starts; sleep 1"
""",
    )
    result = cluster.run_command("submit", job_path)
    assert result.returncode == 0, result.stderr
    wait_until(lambda: "max_failed_tasks" in str(cluster.query_json("status", 1)["notes"]), 60, "the stop of the job")
    time.sleep(3)
    previous_count = cluster.count_lines("starts")
    print(f"before the restart: start_count={previous_count}", cluster.query_json("status", 1)["notes"])
    cluster.kill_scheduler()
    cluster.start_scheduler()
    cluster.wait_for_workers("w0")
    time.sleep(6)
    start_count = cluster.count_lines("starts")
    print(f"after the restart: start_count={start_count}", cluster.query_json("status", 1)["notes"])

exit_with_verdict(
    start_count > previous_count,
    f"{start_count - previous_count} tasks of the stopped job started after the restart",
    "the job stayed stopped",
)
