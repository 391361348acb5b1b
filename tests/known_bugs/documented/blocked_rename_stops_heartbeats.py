"""A rename that blocks while the worker replaces a written input stops its heartbeats, so it is declared lost.

strace delays that rename by 10 s. With --control, the delay is 10 ms.

Requires: strace
"""

import subprocess
import time

from scenario import IS_CONTROL, MEGABYTE, holds_within, make_task, make_wait_command, run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler("--lease=3s")
    worker = cluster.start_worker("--resource", "slot=4", cpus=4)
    started, gate = cluster.directory / "started", cluster.directory / "gate"
    command = f"touch {started}; {make_wait_command(gate)}; echo >> in/produce/x; touch out/x"
    tasks = [make_task("produce", f"head -c {2 * MEGABYTE} /dev/zero > out/x", results=[])]
    tasks += [make_task("append", command, "produce/x", wrapper=["env"])]
    cluster.submit(tasks)
    wait_until(started.exists)
    calls, log = "rename,renameat,renameat2", cluster.directory / "strace"
    options = ["-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter={'10ms' if IS_CONTROL else '10s'}"]
    with log.open("w") as stream:
        tracer = subprocess.Popen(
            ["strace", "-f", "-b", "execve", *options, "-p", str(worker.process.pid)], stderr=stream
        )
    wait_until(lambda: "attached" in log.read_text())
    gate.touch()
    wait_until(lambda: "rename" in log.read_text())
    time.sleep(1)
    cluster.start_worker("--resource", "source=1")
    source = make_task("source", "echo > out/x", results=[], resources={"source": 1})
    cluster.submit([source, make_task("download", "touch out/x", "source/x", resources={"slot": 1})])
    is_lost = holds_within(lambda: "worker-0 is lost" in cluster.read_log("scheduler"), 8)
    tracer.kill()
    return is_lost and "the worker was declared lost"


run_scenario(show_bug)
