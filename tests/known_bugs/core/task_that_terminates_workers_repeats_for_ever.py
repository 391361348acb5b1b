"""A task that ends each of its workers with SIGTERM repeats for ever.

Promise: A task that kills each worker that it runs on must fail after --max-worker-losses (5).
The task ends its worker with SIGTERM, as a shutdown of the machine or a service manager's OOM policy does. Each worker
is started again when it has exited.
With --control, the task sends SIGKILL instead.

Duration: 60 s
"""

import sys
import time

from cluster import Cluster

is_control = "--control" in sys.argv
WORKER_NAMES = ["w0", "w1"]

with Cluster() as cluster:
    cluster.start_scheduler()

    def start_worker(name):
        cluster.start_worker(name, "--cpus", 1, "--disk-limit", "1GB")
        cluster.write_file(f"{name}.pid", str(cluster.workers[name].pid))

    for name in WORKER_NAMES:
        start_worker(name)
    cluster.wait_for_workers(*WORKER_NAMES)
    command = (
        f'sleep 0.5; kill -{"KILL" if is_control else "TERM"} "$(cat {cluster.directory}/$HANDOFF_WORKER.pid)"; '
        "sleep 0.5; exit 1"
    )
    client = cluster.start_process("client", "run", "--array", "1-1", "--", "bash", "-c", command)
    deadline = time.monotonic() + 60
    while client.poll() is None and time.monotonic() < deadline:
        for name in WORKER_NAMES:
            if cluster.workers[name].poll() is not None:
                start_worker(name)
        time.sleep(0.1)
    task = cluster.query_json("tasks", 1)[0]

if task["state"] != "failed":
    print(f"BUG: after 60 s the task is {task['state']} with attempt_count={task['attempt_count']}")
    sys.exit(1)
print(f"OK: the task failed with attempt_count={task['attempt_count']}")
