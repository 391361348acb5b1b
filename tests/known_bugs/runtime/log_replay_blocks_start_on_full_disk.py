"""A killed worker cannot start again on a full file system, although nothing that it holds is needed.

The worker is killed during a job with small outputs, the job is cancelled, and another program fills the file system.
At its start, the worker writes the replicas of its log again, including deleted ones, and exits at ENOSPC. So it never
deletes the job's files. With --control, the file system is not full.
"""

import contextlib
import os
import time

from cluster_helper import IS_CONTROL, Cluster, enter_private_mount_namespace, exit_with_verdict, wait_until


def count_log_bytes(directory):
    size_bytes = 0
    for path in directory.glob("jobs/1/*.log"):
        with contextlib.suppress(FileNotFoundError):
            size_bytes += path.stat().st_size
    return size_bytes


enter_private_mount_namespace()
with Cluster() as cluster:
    scratch_directory = cluster.mount_tmpfs("scratch", "900m")
    worker_directory = scratch_directory / "worker"
    worker_options = ["--directory", worker_directory, "default-limit"]
    cluster.start_scheduler()
    worker = cluster.start_worker("worker", *worker_options)
    cluster.start_job("""
[axes]
part = 2000

[tasks.reference]
outputs = ["data", "index"]
command = "head -c 200M /dev/zero > out/data; echo > out/index"

[tasks.produce]
for = ["part"]
inputs = ["reference/index"]
outputs = ["data"]
command = "head -c 60000 /dev/urandom > out/data"

[tasks.consume]
for = ["part"]
inputs = ["produce/data"]
outputs = ["size"]
command = "wc -c < in/produce/data > out/size"

[tasks.report]
inputs = ["consume/size", "reference/data"]
command = "true"
""")
    wait_until(
        lambda: list(worker_directory.glob("jobs/1/*.209715200.*")) and count_log_bytes(worker_directory) > 3 << 20,
        60,
        "the reference and a log of 3 MiB",
    )
    worker.kill()
    time.sleep(1)
    cluster.run_command("cancel", "1")
    if not IS_CONTROL:
        status = os.statvfs(scratch_directory)
        with open(scratch_directory / "file_of_another_program", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, status.f_bavail * status.f_frsize)
    exit_codes = []
    for _index in range(3):
        worker = cluster.start_process("worker", cluster.get_worker_arguments("worker", *worker_options))
        time.sleep(4)
        if worker.poll() is None:
            break
        exit_codes.append(worker.returncode)
    print(cluster.read_log("worker"))
    stored_bytes = sum(path.stat().st_size for path in worker_directory.glob("jobs/*/*"))
exit_with_verdict(
    len(exit_codes) == 3,
    f"the restarts exited with {exit_codes}, and {stored_bytes >> 20} MiB of the cancelled job remain",
)
