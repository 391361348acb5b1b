"""On Ctrl-C, `pool command` exits without cancelling a run whose worker has not joined yet.

--control: the job is cancelled first, so the pool withdraws the request itself.
"""

import signal
from pathlib import Path

from command_pool import read_worker_pids, run_pool
from harness import IS_CONTROL, Cluster, report_verdict, run_script, stop_process, wait_until


def is_running(pid: int) -> bool:
    try:
        return bool(Path(f"/proc/{pid}/cmdline").read_bytes())  # It is empty for a zombie.
    except OSError:
        return False


def main() -> int:
    with Cluster() as cluster, run_pool(cluster, "pool", start_delay_seconds=20) as pool:
        cluster.start_scheduler()
        job_id = cluster.submit_job('[tasks.noop]\ncommand = "true"\n')
        (pid,) = wait_until(lambda: read_worker_pids(cluster, "pool"), 30, "the request")
        if IS_CONTROL:
            cluster.run_command("cancel", job_id, check=True)
            wait_until(lambda: not is_running(pid), 15, "the withdrawal")
        stop_process(pool, signal.SIGINT)
        has_ended = bool(wait_until(lambda: not is_running(pid), 5))
    return report_verdict(not has_ended, f"has_ended={has_ended}")


run_script(main)
