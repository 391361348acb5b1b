"""A worker that dies with its supervisor and restarts within the lease is missing from handoff_lost_workers_total.

docs/monitoring.md alerts on that counter for "A worker died or was cut off". The job's events say worker_lost and the
task starts again, but the counter and the worker's loss_count stay 0, so a worker in a crash loop raises no alert.

--control: the worker restarts only after it has been declared lost.
"""

import os
import signal
import urllib.request
from pathlib import Path

from harness import IS_CONTROL, Cluster, find_free_port, report_verdict, run_script, wait_until


def main():
    with Cluster() as cluster:
        address = f"127.0.0.1:{find_free_port()}"
        cluster.start_scheduler(http=address)
        worker = cluster.start_worker("w0")
        cluster.run_command(
            "submit", "--array", "1", "--", "sh", "-c", f"touch {cluster.root}/started; exec sleep 100", check=True
        )
        wait_until((cluster.root / "started").exists, 30, "the start of the task")
        cluster.start_worker("w1")
        child_ids = [
            int(text)
            for path in Path(f"/proc/{worker.pid}/task").glob("*/children")
            for text in path.read_text().split()
        ]
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for process_id in [*child_ids, worker.pid]:
                os.kill(process_id, signal_number)
        worker.wait()
        if IS_CONTROL:
            wait_until(lambda: cluster.get_worker_states("w0") == ["lost"], 40, "the loss of w0")
        cluster.start_worker("w0")
        event_count = len(wait_until(lambda: cluster.query_json("events", 1, "--kind", "worker_lost"), 30, "the event"))
        token = (cluster.root / "state/dashboard-token").read_text().strip()
        metrics = urllib.request.urlopen(f"http://{address}/metrics?token={token}").read().decode().splitlines()
        lost_count = int(next(line for line in metrics if line.startswith("handoff_lost_workers_total")).split()[1])
    return report_verdict(
        lost_count == 0, f"worker_lost events: {event_count}; handoff_lost_workers_total: {lost_count}"
    )


run_script(main)
