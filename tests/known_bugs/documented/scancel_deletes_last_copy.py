"""After `scancel`, the Slurm script deletes the only copy of an undelivered result that no other worker could take.

With --control, another worker takes it.
"""

import os
import signal
import subprocess

from scenario import BINARY, IS_CONTROL, REPOSITORY, make_task, run_scenario, wait_until


def show_bug(cluster):
    scratch, programs = cluster.directory / "scratch", cluster.directory / "bin"
    scratch.mkdir()
    programs.mkdir()
    (programs / "handoff").symlink_to(BINARY)
    for name, output in (("squeue", "UNLIMITED"), ("scontrol", "KillWait = 10 sec")):
        (programs / name).write_text(f"#!/bin/sh\necho {output}\n")
        (programs / name).chmod(0o755)
    variables = {
        "SLURMD_NODENAME": "node",
        "SLURM_JOB_ID": "1",
        "SLURM_CPUS_ON_NODE": "1",
        "HANDOFF_SCRATCH": str(scratch),
    }
    environment = cluster.environment | variables | {"PATH": f"{programs}:{os.environ['PATH']}"}
    cluster.start_scheduler()
    command = ["bash", REPOSITORY / "packaging/slurm/handoff-worker.sbatch"]
    allocation = subprocess.Popen(command, env=environment, start_new_session=True)
    cluster.submit([make_task("measure", "printf %012345d 1 > out/x", rerun="never")])
    wait_until(lambda: cluster.get_status(1)["state"] == "collecting")
    if IS_CONTROL:
        cluster.start_worker()
    os.killpg(allocation.pid, signal.SIGTERM)
    allocation.wait(60)
    if not any(cluster.directory.glob("**/jobs/1/*.12345.*")):
        return "no copy of the result is left on any disk"


run_scenario(show_bug)
