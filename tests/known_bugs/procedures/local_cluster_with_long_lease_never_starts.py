#!/usr/bin/env python3
"""`cluster start` never succeeds again after a restore or a reboot, if the lease is 100 s or longer and a task ran.

The worker's lock_id has changed, so the scheduler refuses it for 1.2 leases from its own start. The launcher kills the
cluster after 120 s, and the next start begins that wait anew, even with a shorter --lease. The run takes 125 s.

--control: the directory is not replaced by its backup.
"""

import shutil
import subprocess

from harness import IS_CONTROL, Cluster, report_verdict, run_script, wait_until

JOB = """
[tasks.align]
command = "touch ROOT/started; sleep 600"
"""
START = [
    "cluster",
    "start",
    "--directory",
    "local",
    "--workers",
    "1",
    "--cpus",
    "1",
    "--disk-limit",
    "1GiB",
    "--scheduler-option=--http=off",
]


def main():
    with Cluster() as cluster:
        try:
            cluster.run_command(*START, "--scheduler-option=--lease=2m", check=True)
            cluster.submit_job(JOB.replace("ROOT", str(cluster.root)))
            wait_until((cluster.root / "started").exists, 30, "the start of the task")
            cluster.run_command("cluster", "stop", check=True)
            if not IS_CONTROL:
                subprocess.run(["cp", "-a", "local", "backup"], cwd=cluster.root, check=True)
                shutil.rmtree(cluster.root / "local")
                (cluster.root / "backup").rename(cluster.root / "local")
            result = cluster.run_command(*START, timeout_seconds=200)
            print(result.stderr, cluster.read_log("local/worker-0").splitlines()[-2:])
        finally:
            cluster.run_command("cluster", "stop")
    return report_verdict(result.returncode != 0, f"cluster start exited with {result.returncode}")


run_script(main)
