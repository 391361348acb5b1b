"""Runs `handoff pool command` in the temporary directory of a Cluster."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness import Cluster, stop_process

WORKER_COMMAND = """
echo $$ >> "$0.pids"
sleep "$1"
binary=$2
shift 2
exec "$binary" worker --directory "$HANDOFF_ALLOCATION" --listen 127.0.0.1:0 --cpus 1 --disk-limit 1GiB --ephemeral "$@"
"""


def read_worker_pids(cluster: Cluster, pool_name: str) -> list[int]:
    """Returns the process id of each allocation that the pool has started."""
    return [int(line) for line in (cluster.root / f"{pool_name}.pids").read_text().split()]


@contextlib.contextmanager
def run_pool(
    cluster: Cluster, pool_name: str, *worker_options: str, max_workers: int = 1, start_delay_seconds: int = 0
) -> Iterator[subprocess.Popen[bytes]]:
    """Starts a pool, and kills it and its allocations at the end."""
    cluster.write_file(f"{pool_name}.pids", "")
    command = ["sh", "-c", WORKER_COMMAND, pool_name, start_delay_seconds, cluster.binary, *worker_options]
    pool = cluster.start_process(
        pool_name, "pool", "command", "--max-workers", max_workers, "--directory", "pools", "--", *command
    )
    try:
        yield pool
    finally:
        stop_process(pool, signal.SIGKILL)
        for pid in read_worker_pids(cluster, pool_name):
            with contextlib.suppress(OSError):
                # Another process can have the id of an allocation that has ended.
                if bytes(cluster.access) in Path(f"/proc/{pid}/environ").read_bytes():
                    os.kill(pid, signal.SIGKILL)
