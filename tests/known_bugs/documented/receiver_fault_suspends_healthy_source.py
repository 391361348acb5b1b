"""If a worker cannot open connections, the healthy source of its input is blamed and gets no tasks.

strace makes the receiver's connect calls fail. With --control, they only take longer.

Requires: strace
"""

import subprocess

from scenario import IS_CONTROL, holds_within, make_task, run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler("--lease=1s")
    cluster.start_worker("--resource", "source=1")
    receiver = cluster.start_worker("--resource", "receiver=1")
    log = cluster.directory / "strace"
    options = [
        "-e",
        "trace=connect",
        "-e",
        f"inject=connect:{'delay_enter=1ms' if IS_CONTROL else 'error=ECONNREFUSED'}",
    ]
    with log.open("w") as stream:
        tracer = subprocess.Popen(
            ["strace", "-f", "-b", "execve", *options, "-p", str(receiver.process.pid)], stderr=stream
        )
    wait_until(lambda: "attached" in log.read_text())
    producer = make_task("produce", "echo data > out/x", results=[], resources={"source": 1})
    cluster.submit(
        [producer, make_task("read", "true", "produce/x", outputs=[], results=[], resources={"receiver": 1})]
    )
    is_blamed = holds_within(lambda: "worker-0 gets no tasks" in cluster.read_log("scheduler"), 15)
    tracer.kill()
    return is_blamed and "the source was suspended"


run_scenario(show_bug)
