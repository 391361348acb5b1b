"""An attempt outlasts its `timeout` while one of its processes is in an uninterruptible system call.

A FUSE server reads the request of that process and never answers. With --control, the process sleeps instead.

Requires: /dev/fuse
"""

import ctypes
import os
import struct
import threading

from scenario import IS_CONTROL, holds_within, make_task, mount_privately, run_scenario

FUSE_INIT = 26
REQUEST_BYTES = 1 << 20


def ignore_requests(device):
    """Answers only FUSE_INIT, with version 7.22 and max_write=4096."""
    while True:
        _, opcode, request_id = struct.unpack_from("IIQ", os.read(device, REQUEST_BYTES))
        if opcode == FUSE_INIT:
            os.write(device, struct.pack("IiQIIIIHHI", 40, 0, request_id, 7, 22, 0, 0, 0, 0, 4096))


def show_bug(cluster):
    directory = cluster.directory / "fuse"
    directory.mkdir()
    mount_privately("--types", "tmpfs", "tmpfs", directory)
    # The exit of this process closes the device, which ends the blocked call.
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
    assert ctypes.CDLL(None).mount(b"blocked", bytes(directory), b"fuse", ctypes.c_ulong(0), options) == 0
    threading.Thread(target=ignore_requests, args=[device], daemon=True).start()
    cluster.start_scheduler()
    cluster.start_worker()
    job_id = cluster.submit([make_task("task", "sleep 600" if IS_CONTROL else f"cat {directory}/x", timeout="2s")])
    if not holds_within(lambda: cluster.get_status(job_id)["state"] == "failed", 20):
        return f"a task with timeout=2s has not failed after 20 s: {cluster.get_status(job_id)['task_counts']}"


run_scenario(show_bug)
