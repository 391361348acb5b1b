"""`access create --secret-from` as root takes the access file from the services' user.

Promise: The documented rewrite of the access file must leave it readable for the services.
A scheduler and a worker run as an unprivileged user who owns the access file, as in docs/deployment.md. Root rewrites
the file in place with `access create --secret-from FILE --output FILE`, as in docs/failover.md, and the scheduler
restarts at the new address. --control runs that command as the file's owner.
"""

import os
import shutil
import subprocess

import cluster as cluster_module
from cluster import IS_CONTROL, Cluster, exit_with_verdict, find_free_port, holds_within

SERVICE_USER = {"user": 65534, "group": 65534, "extra_groups": []}

assert os.geteuid() == 0, f"euid={os.geteuid()}, expected 0"
with Cluster() as cluster:
    cluster_module.BINARY = shutil.copy(cluster_module.BINARY, cluster.directory / "handoff")
    access_path = cluster.directory / "access"
    for path in (cluster.directory, access_path):
        os.chown(path, SERVICE_USER["user"], SERVICE_USER["group"])

    def start_scheduler():
        return cluster.start_process(
            "scheduler", "scheduler", "--state-directory", "state", "--http", "off", **SERVICE_USER
        )

    scheduler = start_scheduler()
    cluster.start_process(
        "w0",
        "worker",
        "--directory",
        "w0",
        "--name",
        "w0",
        "--listen",
        "127.0.0.1:0",
        "--cpus",
        1,
        "--disk-limit",
        "1GB",
        **SERVICE_USER,
    )
    cluster.wait_for_workers("w0")
    result = subprocess.run(
        [
            cluster_module.BINARY,
            "access",
            "create",
            "--scheduler",
            f"127.0.0.1:{find_free_port()}",
            "--secret-from",
            access_path,
            "--output",
            access_path,
        ],
        **(SERVICE_USER if IS_CONTROL else {}),
    )
    print(f"exit_code={result.returncode} owner_uid={access_path.stat().st_uid}")
    scheduler.terminate()
    scheduler.wait()
    scheduler = start_scheduler()
    is_working = holds_within(lambda: scheduler.poll() is None and "w0" in cluster.list_active_workers(), 20)
    for name in ("scheduler", "w0"):
        print(f"{name}:", cluster.read_log(name).splitlines()[-1])

exit_with_verdict(not is_working, "the services can no longer read the access file", "the services use the new address")
