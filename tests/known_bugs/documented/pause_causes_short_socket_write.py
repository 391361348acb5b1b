"""The pause of a scheduler outage cuts short a blocked write to a socket, and the truncated output is delivered.

With --control, the scheduler keeps running.
"""

import sys
import time

from scenario import IS_CONTROL, MEGABYTE, make_task, read_tree, run_scenario, wait_until

PROGRAM = """
import os, pathlib, socket, sys, time
writer, reader = socket.socketpair()
if os.fork() == 0:
    os.write(writer.fileno(), b"x" * int(sys.argv[2]))
    os._exit(0)
writer.close()
reader.recv(1, socket.MSG_PEEK)
pathlib.Path(sys.argv[1], "started").touch()
while not pathlib.Path(sys.argv[1], "release").exists():
    time.sleep(0.05)
pathlib.Path("out/x").write_bytes(reader.makefile("rb").read())
os.wait()
"""


def show_bug(cluster):
    cluster.start_scheduler("--lease", "1s")
    cluster.start_worker()
    job_id = cluster.submit([make_task("copy", [sys.executable, "-c", PROGRAM, str(cluster.directory), str(MEGABYTE)])])
    wait_until((cluster.directory / "started").exists)
    if not IS_CONTROL:
        cluster.kill_scheduler()
        time.sleep(3)
        cluster.start_scheduler("--lease", "1s")
    (cluster.directory / "release").touch()
    cluster.run("collect", job_id, "--results", cluster.directory / "results")
    if (size_bytes := len(read_tree(cluster.directory / "results")["copy/x"])) != MEGABYTE:
        return f"the result has {size_bytes} of {MEGABYTE} bytes"


run_scenario(show_bug)
