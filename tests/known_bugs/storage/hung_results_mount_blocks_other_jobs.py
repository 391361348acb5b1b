"""A hung mount of one job's file:// results URL stops the other jobs of the cluster, even after that job's cancel.

A FUSE server that never answers stands for an NFS server that is down. `status` does not name the outage, the workers
keep the cancelled job's replicas, an export to a healthy URL never starts, and after a restart of the scheduler no
worker becomes active again.

With --control, the mount answers every request with EIO.

Requires: /dev/fuse
Duration: 60 s
"""

import contextlib
import ctypes
import errno
import os
import struct
import threading
import time

from scenario import (
    IS_CONTROL,
    MEBIBYTE,
    holds_within,
    make_task,
    make_wait_command,
    mount_privately,
    run_scenario,
    wait_for_job_end,
)

FUSE_INIT = 26
MNT_FORCE_AND_DETACH = 3


def serve_requests(device):
    with contextlib.suppress(OSError):
        while True:
            _, opcode, request_id = struct.unpack_from("IIQ", os.read(device, MEBIBYTE))
            if opcode == FUSE_INIT:
                os.write(device, struct.pack("IiQIIIIHHI", 40, 0, request_id, 7, 22, 0, 0, 0, 0, 4096))
            elif IS_CONTROL:
                os.write(device, struct.pack("IiQ", 16, -errno.EIO, request_id))


@contextlib.contextmanager
def mount_failed_server(directory):
    libc = ctypes.CDLL(None)
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
    assert libc.mount(b"failed", bytes(directory), b"fuse", ctypes.c_ulong(0), options) == 0
    threading.Thread(target=serve_requests, args=[device], daemon=True).start()
    try:
        yield
    finally:
        # Even a killed worker does not exit before its requests are aborted.
        libc.umount2(bytes(directory), MNT_FORCE_AND_DETACH)


def show_bug(cluster):
    shared, gate = cluster.directory / "shared", cluster.directory / "gate"
    shared.mkdir()
    mount_privately("--types", "tmpfs", "tmpfs", shared)
    cluster.start_scheduler()
    cluster.start_worker()
    tasks = [
        make_task(f"t{index}", f"{make_wait_command(gate)}; head -c 1M /dev/urandom > out/x") for index in range(20)
    ]
    job_id = cluster.submit(tasks, "--results", f"file://{shared}/results")
    with mount_failed_server(shared):
        gate.touch()
        return "; ".join(list_problems(cluster, job_id, shared))


def list_problems(cluster, job_id, shared):
    problems = []
    if not holds_within(lambda: str(shared) in str(cluster.get_status(job_id)["notes"]), 15):
        problems.append("status has no note on the outage after 15 s")

    cluster.run("cancel", job_id)
    cancel_time = time.monotonic()
    other_job = cluster.submit([make_task("t", "echo a > out/x")], "--results", f"file://{cluster.directory}/healthy")
    if (state := wait_for_job_end(cluster, other_job, 30)["state"]) != "finished":
        problems.append(f"a job with a healthy URL has state={state} after 30 s")
    worker = cluster.workers["worker-0"]
    if not holds_within(lambda: not worker.list_replicas(MEBIBYTE), cancel_time + 31 - time.monotonic()):
        problems.append(f"the worker has {len(worker.list_replicas(MEBIBYTE))} replicas 31 s after the cancel")

    cluster.kill_scheduler()
    cluster.start_scheduler()
    status = wait_for_job_end(cluster, cluster.submit([make_task("t", "touch out/x", results=[])]), 10)
    if status["state"] != "finished":
        problems.append(f"after a scheduler restart, a job without storage has notes={status['notes']}")
    return problems


run_scenario(show_bug)
