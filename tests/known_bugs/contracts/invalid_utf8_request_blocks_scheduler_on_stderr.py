"""While the scheduler's stderr is blocked, one request with a Latin-1 character stops the scheduler.

Protocol Buffers writes a line about invalid UTF-8 in a `string` field directly to stderr, on the scheduler's thread.
The script fills the pipe of the scheduler's stderr and runs `handoff logs 1 NAME`, where NAME is in Latin-1.
Expected: that command fails, and the scheduler answers the next one.

--control passes the same name in UTF-8.
"""

import contextlib
import os
import subprocess
import sys

from cluster import BINARY, Cluster

TASK_NAME = os.fsdecode("M\u00fcller".encode("utf-8" if "--control" in sys.argv else "latin-1"))


def fill_pipe(write_end):
    # A second open file description, so that the scheduler's own descriptor stays blocking.
    descriptor = os.open(f"/proc/self/fd/{write_end}", os.O_WRONLY | os.O_NONBLOCK)
    for chunk in (b"\n" * 4096, b"\n"):
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(descriptor, chunk)


def main():
    with Cluster() as cluster:
        _, write_end = os.pipe()
        scheduler = subprocess.Popen(
            [BINARY, "scheduler", "--state-directory", cluster.directory / "state", "--http", "off"],
            env=cluster.environment,
            stderr=write_end,
        )
        cluster.processes.append(scheduler)
        cluster.start_worker("worker", "--cpus", "1")
        cluster.wait_for_workers("worker")
        fill_pipe(write_end)
        print(
            "a job with a blocked stderr: exit_code =",
            cluster.run_command("run", "--array", "1-2", "--", "true").returncode,
        )
        print("logs:", cluster.run_command("logs", 1, TASK_NAME).stderr.strip().splitlines()[-1])
        result = cluster.run_command("workers")
        print(f"workers: exit_code={result.returncode} {result.stderr.strip()}")
        if result.returncode != 0:
            print("BUG: the scheduler hangs in a write to its blocked stderr")
            return 1
        print("OK: the scheduler answers although its stderr is blocked")
        return 0


sys.exit(main())
