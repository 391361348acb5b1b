"""After a move of the scheduler, one worker with the old access file stops it until the operator confirms its journal.

The state directory is copied to a new address as documented. The old service starts once more, as after a reboot of its
machine, and a worker that has missed the new access file connects to it. When that worker gets the new file, the real
scheduler takes its own directory for an outdated copy, and exits. It starts again only with --confirm-journal.

--control: the old scheduler does not start again.
"""

import shutil
import time

from harness import IS_CONTROL, Cluster, find_free_port, report_verdict, run_script, stop_process, wait_until


def main():
    with Cluster() as cluster:
        old_access = cluster.root / "old-access"
        shutil.copy(cluster.access, old_access)
        scheduler = cluster.start_scheduler("old-state")
        cluster.start_worker("w0")
        cluster.start_worker("w1", "--access", old_access)
        stop_process(scheduler)
        shutil.copytree(cluster.root / "old-state", cluster.root / "state")
        cluster.run_command(
            "access",
            "create",
            "--scheduler",
            f"127.0.0.1:{find_free_port()}",
            "--secret-from",
            cluster.access,
            "--output",
            cluster.access,
            check=True,
        )
        scheduler = cluster.start_scheduler("state")
        job_id = cluster.run_command("submit", "--array", "1", "--", "sleep", "100", check=True).stdout.strip()

        if not IS_CONTROL:
            old_scheduler = cluster.start_process(
                "old", "scheduler", "--state-directory", "old-state", "--http", "off", "--access", old_access
            )
            wait_until(lambda: "worker w1 is active" in cluster.read_log("old"), 30, "a session with the old scheduler")
            stop_process(old_scheduler)
        shutil.copy(cluster.access, old_access)
        wait_until(lambda: scheduler.poll() is not None or cluster.get_worker_states("w1") == ["active"], 30, "w1")
        time.sleep(1)
        if scheduler.poll() is not None:
            print(cluster.read_log("scheduler").splitlines()[-1])
            scheduler = cluster.start_scheduler("state")
        is_lost = scheduler.poll() is not None
    return report_verdict(
        is_lost, f"the scheduler of job {job_id} " + ("no longer starts" if is_lost else "still runs")
    )


run_script(main)
