"""A graceful restart of the workers deletes all outputs of a held job, also both copies of a `rerun = "never"` output.

Promise: A held job keeps its outputs through a worker restart, and a resume takes them over.
Two workers hold the two copies of a rerun = "never" output of a held job. Both get SIGTERM, as from `systemctl restart`
or a reboot, and start again on their directories. The resume must not run task `acquire` again.
With --control, the workers get SIGKILL instead.
"""

import signal
import sys

from cluster import Cluster, wait_until

is_control = "--control" in sys.argv
WORKER_NAMES = ["w0", "w1"]
WORKER_OPTIONS = ["--cpus", 2, "--disk-limit", "1GB", "--drain-timeout", "10s"]

with Cluster() as cluster:
    cluster.start_scheduler()
    for name in WORKER_NAMES:
        cluster.start_worker(name, *WORKER_OPTIONS)
    cluster.wait_for_workers(*WORKER_NAMES)
    start_log = cluster.directory / "starts"

    def run_job(analyze_command):
        job_path = cluster.write_file(
            "job.toml",
            f"""
hold_on_failure = "24h"

[tasks.acquire]
rerun = "never"
outputs = ["raw"]
command = "echo start >> {start_log}; head -c 1000000 /dev/urandom > out/raw"

[tasks.analyze]
inputs = ["acquire/raw"]
outputs = ["n"]
results = ["n"]
retries = 0
command = "{analyze_command}"
""",
        )
        return cluster.run_command("run", job_path, "--results", "results", "--resume")

    run_job("exit 1")
    print("before the restart:", cluster.query_json("status", 1)["notes"])
    for name in WORKER_NAMES:
        cluster.workers[name].send_signal(signal.SIGKILL if is_control else signal.SIGTERM)
    print("worker exit codes:", [cluster.workers[name].wait(30) for name in WORKER_NAMES])
    for name in WORKER_NAMES:
        cluster.start_worker(name, *WORKER_OPTIONS)
    wait_until(
        lambda: all(cluster.read_log(name).count("connected to the scheduler") >= 2 for name in WORKER_NAMES),
        30,
        "the restarted workers",
    )
    cluster.wait_for_workers(*WORKER_NAMES)
    print("after the restart:", cluster.query_json("status", 1)["notes"])
    print(run_job("wc -c < in/acquire/raw > out/n").stderr)
    start_count = len(start_log.read_text().splitlines())

if start_count != 1:
    print(f"BUG: the restart deleted both copies of the held output; expected start_count=1, got {start_count}")
    sys.exit(1)
print("OK: the resume took over the held output")
