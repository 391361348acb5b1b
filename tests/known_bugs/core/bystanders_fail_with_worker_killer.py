"""Tasks that share a worker with a task that kills workers fail with it.

Promise: A task that kills each worker that it runs on must fail alone, and the other tasks must finish.
Three workers with 4 CPUs run 12 independent tasks. A worker that exits is restarted, as systemd does. The task `killer`
kills its worker 1 s after its start. The other 11 tasks sleep for 20 s and write a result.
With --control, `killer` exits with code 1 instead.
"""

import sys
import time

from cluster import Cluster

is_control = "--control" in sys.argv
WORKER_NAMES = ["w0", "w1", "w2"]
WORKER_OPTIONS = ["--cpus", 4, "--disk-limit", "1GB"]

with Cluster() as cluster:
    cluster.start_scheduler()

    def start_worker(name):
        cluster.start_worker(name, *WORKER_OPTIONS)
        cluster.write_file(f"{name}.pid", str(cluster.workers[name].pid))

    for name in WORKER_NAMES:
        start_worker(name)
    cluster.wait_for_workers(*WORKER_NAMES)
    fault = "exit 1" if is_control else f'kill -KILL "$(cat {cluster.directory}/$HANDOFF_WORKER.pid)"; sleep 60'
    job_path = cluster.write_file(
        "job.toml",
        f"""
[axes]
sample = 11

[tasks.killer]
command = '''sleep 1; {fault}'''

[tasks.bystander]
for = ["sample"]
outputs = ["o"]
results = ["o"]
command = "sleep 20; echo ok > out/o"
""",
    )
    client = cluster.start_process("client", "run", job_path, "--results", "results")
    deadline = time.monotonic() + 150
    while client.poll() is None and time.monotonic() < deadline:
        for name in WORKER_NAMES:
            if cluster.workers[name].poll() is not None:
                start_worker(name)
        time.sleep(0.1)
    print("\n".join(cluster.query_json("status", 1)["errors"]))
    failed_names = [name for name, state in cluster.get_task_states(1).items() if state != "finished"]

if failed_names != ["killer"]:
    print(f"BUG: expected only task killer to fail, got failed_names={failed_names}")
    sys.exit(1)
print("OK: only task killer failed")
