"""A graceful restart or drain of one worker fails a job that fits half a disk.

Promise: A graceful restart of one worker must not fail a job whose peak fits in half of one disk.
Two workers have --disk-limit 200MB, and every task has an exact `disk` hint. The peak of the job is 40 MB. While its
slow first task runs, the tasks `trim` run ahead on both disks. Then the idle worker gets SIGTERM, as from `systemctl
restart`, and is started again when it has exited.
With --control, it gets SIGKILL instead.
"""

import signal
import sys
import time

from cluster import Cluster, wait_until

is_control = "--control" in sys.argv
WORKER_NAMES = ["w0", "w1"]
WORKER_OPTIONS = ["--cpus", 2, "--disk-limit", "200MB"]

with Cluster() as cluster:
    cluster.start_scheduler()
    for name in WORKER_NAMES:
        cluster.start_worker(name, *WORKER_OPTIONS)
    cluster.wait_for_workers(*WORKER_NAMES)
    gate = cluster.directory / "gate"
    job_path = cluster.write_file(
        "job.toml",
        f"""
[axes]
sample = 24

[tasks.index]
outputs = ["o"]
disk = "1KB"
command = "until [ -e {gate} ]; do sleep 0.2; done; echo > out/o"

[tasks.trim]
for = ["sample"]
outputs = ["o"]
disk = "10MB"
command = "head -c 10000000 /dev/zero > out/o"

[tasks.align]
for = ["sample"]
inputs = ["index/o", "trim/o"]
outputs = ["o"]
disk = "30MB"
command = "head -c 30000000 /dev/zero > out/o"

[tasks.count]
for = ["sample"]
inputs = ["align/o"]
outputs = ["n"]
results = ["n"]
disk = "1KB"
command = "wc -c < in/align/o > out/n"
""",
    )
    client = cluster.start_process("client", "run", job_path, "--results", "results")
    wait_until(lambda: list(cluster.get_task_states(1).values()).count("finished") >= 20, 60, "20 finished tasks")
    busy_name = next(task["worker"] for task in cluster.query_json("tasks", 1) if task["name"] == "index")
    name = next(name for name in WORKER_NAMES if name != busy_name)
    cluster.workers[name].send_signal(signal.SIGKILL if is_control else signal.SIGTERM)
    gate_time = time.monotonic() + 5
    deadline = time.monotonic() + 110
    while client.poll() is None and time.monotonic() < deadline:
        if cluster.workers[name].poll() is not None:
            cluster.start_worker(name, *WORKER_OPTIONS)
        if time.monotonic() > gate_time:
            gate.touch()
        time.sleep(0.1)
    exit_code = client.poll()
    print(cluster.read_log("client"))

if exit_code != 0:
    print(f"BUG: expected the job to finish, got exit_code={exit_code}")
    sys.exit(1)
print("OK: the job finished")
