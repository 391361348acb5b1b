"""A worker that restarts during `worker drain --wait` silently becomes active again, and --wait never returns.

The worker and its supervisor die together (a reboot, or an OOM kill of the service), and the service manager starts the
worker again within the lease. The scheduler clears is_draining without ever listing the worker as lost or drained.

--control: the worker is not restarted, and --wait exits with 1 once it is lost.

Duration: 50 s
"""

import os
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, report_verdict, run_script, wait_until

JOB = """
[tasks.long]
command = "touch ROOT/started; until [ -e ROOT/release ]; do sleep 0.1; done"
"""


def list_supervisors(worker):
    """Returns the ids of the children of `worker` that run the same program."""
    program = os.readlink(f"/proc/{worker.pid}/exe")
    ids = [
        int(text) for path in Path(f"/proc/{worker.pid}/task").glob("*/children") for text in path.read_text().split()
    ]
    return [process_id for process_id in ids if os.readlink(f"/proc/{process_id}/exe") == program]


def main():
    with Cluster() as cluster:
        cluster.start_scheduler()
        worker = cluster.start_worker("compute7")
        job_id = cluster.submit_job(JOB.replace("ROOT", str(cluster.root)))
        wait_until((cluster.root / "started").exists, 30, "the start of the task")
        cluster.start_worker("compute8")
        drain = cluster.start_process("drain", "worker", "drain", "compute7", "--wait")
        wait_until(lambda: cluster.get_worker_states("compute7") == ["draining"], 30, "the start of the drain")
        process_ids = [worker.pid, *list_supervisors(worker)]
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for process_id in process_ids:
                os.kill(process_id, signal_number)
        worker.wait()
        time.sleep(2)  # RestartSec of handoff-worker.service.
        if not IS_CONTROL:
            cluster.start_worker("compute7")
        cluster.write_file("release", "")
        wait_until(lambda: drain.poll() is not None, 45)
        print("job:", cluster.get_status(job_id)["state"], "worker:", cluster.get_worker_states("compute7"))
        exit_code = drain.poll()
    return report_verdict(
        exit_code is None,
        "drain --wait still runs after 45 s, and the worker is active"
        if exit_code is None
        else f"drain --wait exited with {exit_code}",
    )


run_script(main)
