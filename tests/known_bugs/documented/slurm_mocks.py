"""Mocks of Slurm's commands and variables for the Slurm script."""

import os

from scenario import BINARY, REPOSITORY

SLURM_SCRIPT = REPOSITORY / "packaging/slurm/handoff-worker.sbatch"


def create_slurm_environment(cluster):
    """Returns the variables of an allocation without a time limit."""
    scratch, programs = cluster.directory / "scratch", cluster.directory / "bin"
    scratch.mkdir()
    programs.mkdir()
    (programs / "handoff").symlink_to(BINARY)
    (programs / "scontrol").write_text("#!/bin/sh\necho 'KillWait = 10 sec\n JobState=RUNNING TimeLimit=UNLIMITED'\n")
    (programs / "scontrol").chmod(0o755)
    variables = {
        "SLURMD_NODENAME": "node",
        "SLURM_JOB_ID": "1",
        "SLURM_CPUS_ON_NODE": "1",
        "HANDOFF_SCRATCH": str(scratch),
    }
    return cluster.environment | variables | {"PATH": f"{programs}:{os.environ['PATH']}"}
