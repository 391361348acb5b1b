"""A job with `hold_on_failure` deletes a `rerun = "never"` output that its failed task needs, with no fault.

Promise: A held job keeps the outputs that its unfinished tasks need, and a resume takes over their producer.
Task `acquire` has rerun = "never" and two outputs. `summary` reads one. `analyze` reads the other, and the output of
`prepare`, which fails before `acquire` ends. There is no fault. The corrected job must not run `acquire` again.
With --control, `prepare` fails after `acquire` has ended.
"""

import sys

from cluster import Cluster

is_control = "--control" in sys.argv

with Cluster() as cluster:
    cluster.start_scheduler()
    for name in ["w0", "w1"]:
        cluster.start_worker(name, "--cpus", 2, "--disk-limit", "1GB")
    cluster.wait_for_workers("w0", "w1")
    start_log = cluster.directory / "starts"

    def run_job(prepare_command):
        job_path = cluster.write_file(
            "job.toml",
            f"""
hold_on_failure = "24h"

[tasks.acquire]
rerun = "never"
outputs = ["raw", "metadata"]
command = "echo start >> {start_log}; sleep 3; head -c 1000000 /dev/urandom > out/raw; echo 1 > out/metadata"

[tasks.prepare]
outputs = ["settings"]
retries = 0
command = "{prepare_command}"

[tasks.summary]
inputs = ["acquire/metadata"]
outputs = ["o"]
results = ["o"]
command = "cat in/acquire/metadata > out/o"

[tasks.analyze]
inputs = ["acquire/raw", "prepare/settings"]
outputs = ["n"]
results = ["n"]
command = "wc -c < in/acquire/raw > out/n"
""",
        )
        return cluster.run_command("run", job_path, "--results", "results", "--resume")

    run_job("sleep 10; exit 1" if is_control else "exit 1")
    print(cluster.run_command("objects", 1).stdout)
    result = run_job("echo 1 > out/settings")
    print(result.stderr)
    start_count = len(start_log.read_text().splitlines())

if start_count != 1 or result.returncode != 0:
    print(f"BUG: the held job deleted acquire/raw; got start_count={start_count} and exit_code={result.returncode}")
    sys.exit(1)
print("OK: the resume took over task acquire")
