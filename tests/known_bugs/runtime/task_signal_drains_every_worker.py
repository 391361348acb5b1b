"""A task that sends SIGTERM to its parent ends every worker of the cluster, without a limit.

The command has the error handler `kill $PPID; exit 1`, and its parent is the worker. With --control, the signal is
SIGKILL, and the task fails after --max-worker-losses=5.

Duration: 40 s
"""

import subprocess
import time

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict

WORKER_COUNT = 12
MAX_WORKER_LOSS_COUNT = 5

with Cluster() as cluster:
    cluster.start_scheduler()
    workers = [cluster.start_worker(f"worker{index}", "--cpus", 1) for index in range(WORKER_COUNT)]
    client = cluster.start_job(f"""
[tasks.step]
command = '''
abort() {{ echo "$1" >&2; kill {"-KILL" if IS_CONTROL else ""} $PPID; exit 1; }}
[ -e reference.fa ] || abort "reference.fa is missing"
'''
""")
    try:
        exit_code = client.wait(40)
    except subprocess.TimeoutExpired:
        exit_code = None
    time.sleep(1)
    print(cluster.read_log("job"), cluster.run_command("workers").stdout)
    ended_count = sum(worker.poll() is not None for worker in workers)
exit_with_verdict(
    ended_count > MAX_WORKER_LOSS_COUNT,
    f"one task has ended {ended_count} of {WORKER_COUNT} workers, and the exit code of run is {exit_code}",
)
