"""Runs `handoff cluster start` in the temporary directory of a Cluster."""

import contextlib
import shutil

from harness import Cluster


def start_local_cluster(cluster, worker_count):
    cluster.run_command(
        "cluster", "start", "--directory", "cluster", "--disk-limit=1GiB", "--workers", worker_count, check=True
    )
    shutil.copy(cluster.access, cluster.root / "last-access")


@contextlib.contextmanager
def open_local_cluster():
    """Yields a Cluster whose commands use cluster/access, and stops the last started local cluster."""
    with Cluster() as cluster:
        cluster.access = cluster.root / "cluster/access"
        cluster.environment["HANDOFF_ACCESS"] = str(cluster.access)
        try:
            yield cluster
        finally:
            cluster.run_command("cluster", "stop", "--access", "last-access")
