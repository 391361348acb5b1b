"""Blocked reads of many files occupy all disk threads of a worker, so that the upload of another job stalls.

strace delays only the reads of those files, as bad sectors would. With --control, it delays those of one file.

Requires: strace
"""

import os
import subprocess
from pathlib import Path

from scenario import IS_CONTROL, MEGABYTE, holds_within, make_task, run_scenario, wait_until

FILE_COUNT = 32
UPLOAD_JOB = """
files.data = "data"
tasks.read = { inputs = "files/data", command = "true" }
"""


def evict_cached_pages(path):
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def show_bug(cluster):
    cluster.start_scheduler()
    worker = cluster.start_worker()
    job_id = cluster.submit(
        [make_task(f"write-{index}", "head -c 2MB /dev/urandom > out/x") for index in range(FILE_COUNT)]
    )
    wait_until(lambda: cluster.get_status(job_id)["state"] == "collecting")
    wait_until(lambda: len(worker.list_replicas(2 * MEGABYTE)) == FILE_COUNT)
    replicas = worker.list_replicas(2 * MEGABYTE)[: 1 if IS_CONTROL else FILE_COUNT]
    for replica in replicas:
        evict_cached_pages(replica)
    threads = Path(f"/proc/{worker.process.pid}/task").iterdir()
    thread_ids = [thread.name for thread in threads if (thread / "comm").read_text() == "data-disk\n"]
    options = ["-e", "trace=pread64", "-e", "inject=pread64:delay_enter=600s"]
    options += [f"-P{replica}" for replica in replicas] + [f"-p{thread_id}" for thread_id in thread_ids]
    log = cluster.directory / "strace"
    with log.open("w") as stream:
        tracer = subprocess.Popen(["strace", *options], stderr=stream)
    try:
        wait_until(lambda: log.read_text().count("attached") == len(thread_ids))
        cluster.spawn("collector", "collect", job_id, "--results", cluster.directory / "results")
        # No read blocks if the file system keeps the pages cached, as tmpfs does.
        holds_within(lambda: log.read_text().count("pread64(") >= len(thread_ids), 12)
        (cluster.directory / "data").write_bytes(os.urandom(2 * MEGABYTE))
        client = cluster.spawn("run", "run", cluster.write_job(UPLOAD_JOB), "--results", cluster.directory / "other")
        if not holds_within(lambda: client.poll() == 0, 20):
            return f"a job with an input file of 2 MB has not finished after 20 s: {cluster.read_log('run')}"
    finally:
        tracer.kill()
        tracer.wait()


run_scenario(show_bug)
