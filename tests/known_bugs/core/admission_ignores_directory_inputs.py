"""Admission does not book the space for directory inputs or `copy_inputs`, so a job that fits half a disk fails for
space.

Promise: A job whose peak fits in half of one worker's --disk-limit must not fail for space.
One worker has --disk-limit 200MB, and every task has an exact `disk` hint. Each task `align` reads a directory of 40 MB
and one file of 10 MB. Run one task at a time, the peak is 91 MB, with the directory counted twice. While the slow task
`config` runs, the tasks `trim` run ahead of the serial order and take the space that `align` needs for the directory.
With --control, the output of `index` is a file instead of a directory.
"""

import sys

from cluster import Cluster

is_control = "--control" in sys.argv

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("w0", "--cpus", 2, "--disk-limit", "200MB")
    cluster.wait_for_workers("w0")
    index_command = (
        "head -c 40000000 /dev/zero > out/o" if is_control else "mkdir out/o; head -c 40000000 /dev/zero > out/o/data"
    )
    job_path = cluster.write_file(
        "job.toml",
        f"""
[axes]
sample = 20

[tasks.index]
outputs = ["o"]
disk = "{"40MB" if is_control else "81MB"}"
command = "{index_command}"

[tasks.config]
outputs = ["o"]
disk = "1KB"
command = "sleep 10; echo > out/o"

[tasks.trim]
for = ["sample"]
outputs = ["o"]
disk = "10MB"
command = "head -c 10000000 /dev/zero > out/o"

[tasks.align]
for = ["sample"]
inputs = ["index/o", "config/o", "trim/o"]
outputs = ["n"]
results = ["n"]
disk = "1KB"
command = "wc -c < in/trim/o > out/n"
""",
    )
    result = cluster.run_command("run", job_path, "--results", "results", timeout_seconds=150)
    print(result.stderr)

if result.returncode != 0:
    print(f"BUG: expected the job to finish, got exit_code={result.returncode}")
    sys.exit(1)
print("OK: the job finished")
