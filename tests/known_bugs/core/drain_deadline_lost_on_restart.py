"""`worker drain --kill-after` is forgotten by a scheduler restart.

Promise: `worker drain --kill-after 5s` must move the tasks that still run by then, also across a scheduler restart.
With --control, the scheduler is not restarted.

Duration: 40 s
"""

import sys
import time

from cluster import Cluster, wait_until

is_control = "--control" in sys.argv

with Cluster() as cluster:
    cluster.start_scheduler()
    for name in ["w0", "w1"]:
        cluster.start_worker(name, "--cpus", 1, "--disk-limit", "1GB")
    cluster.wait_for_workers("w0", "w1")
    marker = cluster.directory / "started"
    cluster.run_command("submit", "--array", "1-1", "--", "sh", "-c", f"touch {marker}; sleep 600")
    wait_until(marker.exists, 30, "the start of the task")
    name = cluster.query_json("tasks", 1)[0]["worker"]
    cluster.run_command("worker", "drain", name, "--kill-after", "5s")
    if not is_control:
        cluster.kill_scheduler()
        cluster.start_scheduler()
    deadline = time.monotonic() + 40
    while cluster.workers[name].poll() is None and time.monotonic() < deadline:
        time.sleep(0.1)
    exit_code = cluster.workers[name].poll()
    print(cluster.run_command("workers").stdout)

if exit_code != 0:
    print(f"BUG: 40 s after --kill-after 5s, worker {name} still runs its task (exit_code={exit_code})")
    sys.exit(1)
print("OK: the task moved and the worker exited")
