"""A job hangs beside an idle pool once the machine of the only worker, which is not the pool's, has died.

While all workers are silent none is declared lost, so its tasks stay `running`. The pool counts only the attempts of
its own workers and ready tasks, so it starts no worker. With --control, only the worker's process dies, which its
supervisor reports.

Duration: 45 s
"""

import contextlib
import os
import signal
import time
from pathlib import Path

from pool_support import make_pool_command, start_pool
from scenario import IS_CONTROL, holds_within, run_scenario, wait_until

TIMEOUT_SECONDS = 40


def list_process_tree(process_id):
    children = [
        int(child) for path in Path(f"/proc/{process_id}/task").glob("*/children") for child in path.read_text().split()
    ]
    return [process_id, *(descendant for child in children for descendant in list_process_tree(child))]


def show_bug(cluster):
    cluster.start_scheduler()
    worker = cluster.start_worker(name="permanent", cpus=2)
    pool = start_pool(cluster, "pool", 4, make_pool_command(cluster, "--cpus", 2))
    job_id = int(cluster.run("submit", "--array", "1-2", "--", "sleep", "8").stdout)
    wait_until(lambda: cluster.get_status(job_id)["task_counts"]["running"] == 2)
    time.sleep(4)
    process_ids = list_process_tree(worker.process.pid)
    if IS_CONTROL:
        os.kill(process_ids[1], signal.SIGKILL)
    else:
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):  # No process of a dead machine can report.
            for process_id in process_ids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, signal_number)
    if holds_within(lambda: cluster.get_status(job_id)["state"] == "finished", TIMEOUT_SECONDS):
        return None
    status = cluster.get_status(job_id)
    return (
        f"{TIMEOUT_SECONDS} s after the loss: running={status['task_counts']['running']}, "
        f"pool_is_running={pool.poll() is None}, "
        f"allocation_count={cluster.read_log('pool').count('requested allocation')}, "
        f"worker_states={[row['state'] for row in cluster.get_json('workers')]}, notes={status['notes']}"
    )


run_scenario(show_bug)
