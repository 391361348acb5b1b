"""A submit waits without a message if a command names a path on a hung mount of the client's machine.

A FUSE mount has no server that reads its requests. With --control, the command names another path.

Requires: /dev/fuse
"""

import ctypes
import os

from scenario import IS_CONTROL, holds_within, make_task, mount_privately, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    directory = cluster.directory / "fuse"
    directory.mkdir()
    mount_privately("--types", "tmpfs", "tmpfs", directory)
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
    assert ctypes.CDLL(None).mount(b"blocked", bytes(directory), b"fuse", ctypes.c_ulong(0), options) == 0
    path = (cluster.directory if IS_CONTROL else directory) / "x"
    submit = cluster.spawn("submit", "submit", cluster.write_job([make_task("task", f"cat {path} > out/x")]))
    has_exited = holds_within(lambda: submit.poll() is not None, 15)
    os.close(device)  # Ends the blocked call.
    if not has_exited:
        return "the submit has not exited after 15 s"


run_scenario(show_bug)
