"""A submit waits without a timeout if a cell of the sheet names a path on a hung mount of the client's machine.

A FUSE mount has no server that reads its requests. With --control, the cell names another path.

Requires: /dev/fuse
Duration: 30 s
"""

import ctypes
import os

from scenario import IS_CONTROL, holds_within, mount_privately, run_scenario

JOB = """
    tables = ["samples.csv"]
    [tasks.align]
    outputs = ["x"]
    results = ["x"]
    for = ["sample"]
    command = 'cat "$reads" > out/x'
"""


def show_bug(cluster):
    cluster.start_scheduler()
    directory = cluster.directory / "fuse"
    directory.mkdir()
    mount_privately("--types", "tmpfs", "tmpfs", directory)
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
    assert ctypes.CDLL(None).mount(b"blocked", bytes(directory), b"fuse", ctypes.c_ulong(0), options) == 0
    path = (cluster.directory if IS_CONTROL else directory) / "x"
    (cluster.directory / "samples.csv").write_text(f"sample,reads\nS1,{path}\n")
    submit = cluster.spawn("submit", "submit", cluster.write_job(JOB))
    has_exited = holds_within(lambda: submit.poll() is not None, 25)
    os.close(device)  # Ends the blocked call.
    if not has_exited:
        return "the submit has not exited after 25 s"
    assert submit.returncode == 0, cluster.read_log("submit")


run_scenario(show_bug)
