"""The Slurm script's handling of its directory and of arrays, with scripts in place of Slurm's commands."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest
from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS, wait_until

# Job 7 is the whole array, whose first element is about to end. 7_2 is its last element, and 8 no element.
SQUEUE = """#!/bin/bash
[[ $* == *TimeLimit* ]] && { echo 10:00; exit; }
[[ $* == *"--job 7_2 "* && $SLURM_JOB_ID == 7 || $* == *"--job $SLURM_JOB_ID "* && $SLURM_JOB_ID != 7 ]] || date +%s
echo $(($(date +%s) + 600))
"""


@pytest.fixture
def start_allocation(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=0)
    (tmp_path / "scratch").mkdir()
    for name, text in {"squeue": SQUEUE, "scontrol": "#!/bin/sh\necho 'KillWait = 30 sec'\n"}.items():
        (tmp_path / name).write_text(text)
        (tmp_path / name).chmod(0o755)
    environment = cluster.environment | {
        "PATH": f"{tmp_path}:{BINARY.parent}:{os.environ['PATH']}",
        "HANDOFF_SCRATCH": str(tmp_path / "scratch"),
        "SLURMD_NODENAME": "node",
        "SLURM_CPUS_ON_NODE": "1",
        "SLURM_ARRAY_JOB_ID": "7",
        "SLURM_ARRAY_TASK_ID": "2",
    }
    processes = []

    def start(*prefix, worker_options=()):
        """Returns the process and the directory of its worker."""
        job_id = str(7 + len(processes))
        command = [*prefix, "bash", REPOSITORY / "packaging/slurm/handoff-worker.sbatch", "--listen", "127.0.0.1:0"]
        command += worker_options
        job_environment = environment | {"SLURM_JOB_ID": job_id}
        processes.append(subprocess.Popen(command, env=job_environment, stdout=subprocess.PIPE, start_new_session=True))
        options = dict(re.findall(r"(--\S+) (\S+)", processes[-1].stdout.readline().decode()))
        assert int(options["--time-limit"][:-1]) > 400, "the end time is that of this element of the array"
        cluster.wait_for_workers([f"node-{job_id}"])
        return processes[-1], Path(options["--directory"])

    yield cluster, start
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.communicate()


def test_next_allocation_removes_only_the_directory_of_a_crashed_one(start_allocation):
    _, start = start_allocation
    _, live_directory = start()
    crashed, crashed_directory = start()
    os.killpg(crashed.pid, signal.SIGKILL)
    crashed.wait()
    subprocess.run(["flock", crashed_directory / "lock", "true"], check=True)  # Waits for the supervisor.
    start()
    assert not crashed_directory.exists()
    assert (live_directory / "identity").exists()


def test_worker_of_an_unlimited_allocation_has_a_time_limit(start_allocation, tmp_path):
    """Only with one does an idle worker keep its replicas throughout an outage of the scheduler."""
    _, start = start_allocation
    (tmp_path / "squeue").write_text("#!/bin/sh\necho UNLIMITED\n")
    allocation, _ = start()
    worker_id = int(Path(f"/proc/{allocation.pid}/task/{allocation.pid}/children").read_text())
    assert f"--time-limit\0{3650 * 86400}s\0" in Path(f"/proc/{worker_id}/cmdline").read_text()


def test_worker_options_override_the_allocation(start_allocation):
    cluster, start = start_allocation
    start(worker_options=["--idle-timeout", "1h", "--cpus=3", "--memory", "1GiB", "--name", "node-7"])
    (worker,) = cluster.get_json("workers")
    assert (worker["cpus"], worker["memory_bytes"]) == (3, 1 << 30)


def test_directory_among_the_worker_options_is_used_and_not_removed(start_allocation, tmp_path):
    cluster, start = start_allocation
    directory = tmp_path / "own"
    allocation, _ = start(worker_options=["--directory", directory])
    cluster.run("worker", "drain", "node-7", "--wait")
    assert allocation.wait(TIMEOUT_SECONDS) == 0
    assert (directory / "identity").exists()
    assert list((tmp_path / "scratch").iterdir()) == []


def test_tasks_get_the_exported_variables_unchanged(start_allocation, tmp_path):
    cluster, start = start_allocation
    script = (REPOSITORY / "packaging/slurm/handoff-worker.sbatch").read_text()
    assignments = {f"{name}=exported" for name in re.findall(r"\b[a-z][a-z_]*\b", script)} | {"prefix=exported"}
    start("env", "SHELLOPTS=pipefail", *assignments)
    job = cluster.write_job([{"name": "t", "command": ["env", "-0"], "keep_logs": True}])
    cluster.run("run", job, "--results", tmp_path / "results")
    environment = set((tmp_path / "results/t/stdout.log").read_text().split("\0"))
    assert assignments - environment == set()
    assert "SHELLOPTS=braceexpand:hashall:interactive-comments:pipefail" in environment
    assert not any(assignment.startswith("_handoff_") for assignment in environment)


@pytest.mark.skipif(subprocess.run(["unshare", "--mount", "true"]).returncode != 0, reason="needs a mount namespace")
def test_files_behind_a_mount_survive_the_cleanup(start_allocation, tmp_path):
    cluster, start = start_allocation
    (tmp_path / "data").mkdir()
    (tmp_path / "data/reads.fq").write_text("ACGT")
    allocation, directory = start("unshare", "--mount")
    command = f"mkdir reads; mount --bind {tmp_path}/data reads; touch scratch {tmp_path}/started; sleep 600"
    job_id = cluster.submit([{"name": "t", "command": command}])
    wait_until((tmp_path / "started").exists)
    os.kill(int(Path(f"/proc/{allocation.pid}/task/{allocation.pid}/children").read_text()), signal.SIGKILL)
    allocation.wait(TIMEOUT_SECONDS)
    cluster.run("cancel", job_id)
    assert (tmp_path / "data/reads.fq").read_text() == "ACGT"
    assert [path for path in directory.rglob("*") if not path.is_dir()] == []
