"""The scheduler and a client abort instead of reporting an error if they cannot start a thread.

The stack of a thread exceeds the limit of the address space. With --control, it has the usual size.
"""

import signal
import subprocess

from scenario import BINARY, IS_CONTROL, holds_within, make_task, run_scenario

LAUNCHER = ["prlimit", f"--as={32 << 30}", f"--stack={8 << 20 if IS_CONTROL else 64 << 30}"]


def show_bug(cluster):
    cluster.launchers["scheduler"] = LAUNCHER
    cluster.spawn_scheduler()
    scheduler = cluster.scheduler
    holds_within(lambda: scheduler.poll() is not None or "is listening" in cluster.read_log("scheduler"), 30)
    exit_codes = {"scheduler": scheduler.poll()}
    cluster.kill_scheduler()
    del cluster.launchers["scheduler"]
    cluster.start_scheduler()
    cluster.start_worker()
    job = cluster.write_job([make_task("task", "touch out/x")])
    command = [*LAUNCHER, BINARY, "run", job, "--results", cluster.directory / "results"]
    exit_codes["run"] = subprocess.run(command, env=cluster.environment, capture_output=True, timeout=60).returncode
    if -signal.SIGABRT in exit_codes.values():
        return f"a program has aborted: exit_codes={exit_codes}"


run_scenario(show_bug)
