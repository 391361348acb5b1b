"""A truncated output is saved if its tool ignores ENOSPC and the file system is full only between two samples.

The first attempt fills the file system with a temporary file during one write. With --control, it stays full for 3 s.

Requires: mkfs.ext4 /dev/loop-control
"""

import subprocess
import sys

from scenario import IS_CONTROL, MEGABYTE, make_task, mount_privately, run_job, run_scenario

TOOL = """
import contextlib, os, sys, time

filler = os.open(sys.argv[1], os.O_WRONLY)
output = os.open("out/x", os.O_WRONLY | os.O_CREAT)
if os.environ["HANDOFF_ATTEMPT"] == "1":
    time.sleep(1.1)  # The worker samples a new attempt more often.
    with contextlib.suppress(OSError):
        os.posix_fallocate(filler, 0, 2**32)
with contextlib.suppress(OSError):
    os.write(output, b"x" * 1_000_000)
time.sleep(float(sys.argv[2]))
os.ftruncate(filler, 0)
"""


def show_bug(cluster):
    image, disk = cluster.directory / "image", cluster.directory / "disk"
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-O", "^has_journal", image, "2G"], check=True)
    disk.mkdir()
    mount_privately("--options", "loop", image, disk)
    (disk / "filler").touch()
    cluster.start_scheduler("--lease=2s")
    cluster.spawn("worker", "worker", "--directory", disk / "worker")
    command = [sys.executable, "-c", TOOL, str(disk / "filler"), "3" if IS_CONTROL else "0"]
    size_bytes = len(run_job(cluster, [make_task("write", command)])["write/x"])
    return size_bytes != MEGABYTE and f"the result has {size_bytes} of {MEGABYTE} bytes"


run_scenario(show_bug)
