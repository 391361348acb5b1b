"""Starts pools of local processes, and the one-node Slurm of tests/slurm."""

import contextlib
import os
import runpy
import shlex
import subprocess
from pathlib import Path

from scenario import BINARY, REPOSITORY, holds_within, wait_until

SBATCH_SCRIPT = REPOSITORY / "packaging/slurm/handoff-worker.sbatch"


def make_pool_command(cluster, *worker_options):
    """Returns the arguments after `--` of a `pool command` as in docs/pools.md."""
    scratch_directory = cluster.directory / "scratch"
    scratch_directory.mkdir(exist_ok=True)
    options = shlex.join(map(str, worker_options))
    return [
        "sh",
        "-c",
        f'directory=$(mktemp -d -p {scratch_directory}); trap "rm -rf $directory" EXIT; '
        f'{BINARY} worker --directory "$directory" --name "${{HANDOFF_ALLOCATION##*/}}" --listen 127.0.0.1:0 '
        f"--ephemeral {options}",
    ]


def start_pool(cluster, log_name, max_workers, command):
    directory = cluster.directory / "pools"
    return cluster.spawn(
        log_name, "pool", "command", "--directory", directory, "--max-workers", max_workers, "--", *command
    )


def list_pool_process_groups(cluster):
    """Returns the process group id of each running allocation of the pools of `cluster`."""
    group_ids = []
    for path in cluster.directory.glob("pools/*/*.process"):
        with contextlib.suppress(OSError, IndexError):
            process_id = int(path.read_text().split()[0])
            state = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()[0]
            if state != "Z" and str(cluster.directory) in Path(f"/proc/{process_id}/cmdline").read_text():
                group_ids.append(process_id)
    return group_ids


@contextlib.contextmanager
def open_slurm(cluster):
    """Yields a function that runs a Slurm command and returns its output. Needs the script's own network namespace."""
    # Slurm resolves addresses with AI_ADDRCONFIG, which ignores 127.0.0.1.
    subprocess.run(["ip", "address", "add", "127.0.0.2/8", "dev", "lo"], check=True)
    fixtures = runpy.run_path(str(REPOSITORY / "tests/slurm/conftest.py"))
    directory = cluster.directory
    (directory / "scratch").mkdir()
    ports = {name: cluster.reserve_address().rpartition(":")[2] for name in ("controller_port", "node_port")}
    (directory / "slurm.conf").write_text(fixtures["CONFIGURATION"].format(directory=directory, **ports))
    (directory / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
    (directory / "gres.conf").write_text("Name=gpu File=/dev/null\nName=gpu File=/dev/zero\n")
    variables = {"SLURM_CONF": f"{directory}/slurm.conf", "HANDOFF_SCRATCH": f"{directory}/scratch"}
    variables["PATH"] = f"{BINARY.parent}:{os.environ['PATH']}"
    options = {"env": cluster.environment | variables, "cwd": directory, "stderr": subprocess.DEVNULL}

    def run_command(*command):
        return subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, text=True, **options).stdout

    with contextlib.ExitStack() as teardown:
        for command in (["slurmctld", "-D"], ["slurmd", "-D", "-N", "node"]):
            daemon = subprocess.Popen([*fixtures["ON_LOCALHOST"], *command], **options)
            teardown.callback(teardown.enter_context(daemon).terminate)
        wait_until(lambda: "idle" in run_command("sinfo"), "the Slurm node is idle")
        yield run_command
        run_command("scancel", "--me")
        holds_within(lambda: not run_command("squeue", "--noheader"), 30)
