"""The Slurm script's handling of its directory, of arrays and of its time limit, with a script in place of scontrol."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS, wait_until

# Job 7 is the whole array, whose first element is about to end. 7_2 is its last element, and 8 no element. The file
# `record` has the fields of the job, and each line of the file `failures` fails one call.
SCONTROL = """#!/bin/bash
cd "${0%/*}"
[[ -s failures ]] && sed -i 1d failures && exit 1
[[ $* == "show config" ]] && exec cat config
echo "JobId=7 JobName=a EndTime=0 JobState=FAILED"
[[ ${!#} == 7 ]] && echo "   JobState=RUNNING TimeLimit=10:00 EndTime=$(date +%s)"
cat record
"""


def write_record(directory: Path, seconds: int, fields: str = "") -> None:
    """The allocation ends after `seconds`. `fields` take precedence."""
    end_time = int(time.time()) + seconds
    (directory / "record.new").write_text(f"   {fields} JobState=RUNNING TimeLimit=10:00 EndTime={end_time}\n")
    (directory / "record.new").rename(directory / "record")


def find_worker_id(allocation: subprocess.Popen[bytes]) -> int:
    children = Path(f"/proc/{allocation.pid}/task/{allocation.pid}/children").read_text().split()
    [worker_id] = [child for child in children if Path(f"/proc/{child}/cmdline").read_text().startswith("handoff\0")]
    return int(worker_id)


@pytest.fixture
def start_allocation(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=0)
    (tmp_path / "scratch").mkdir()
    (tmp_path / "scontrol").write_text(SCONTROL)
    (tmp_path / "scontrol").chmod(0o755)
    (tmp_path / "config").write_text("KillWait = 30 sec\nPreemptMode = OFF\n")
    write_record(tmp_path, 600)
    environment = cluster.environment | {
        "PATH": f"{tmp_path}:{BINARY.parent}:{os.environ['PATH']}",
        "HANDOFF_SCRATCH": str(tmp_path / "scratch"),
        "SLURMD_NODENAME": "node",
        "SLURM_CPUS_ON_NODE": "1",
        "SLURM_ARRAY_JOB_ID": "7",
        "SLURM_ARRAY_TASK_ID": "2",
    }
    processes = []

    def start(*prefix, worker_options=(), min_limit_seconds=400):
        """Returns the process and the directory of its worker."""
        job_id = str(7 + len(processes))
        command = [*prefix, "bash", REPOSITORY / "packaging/slurm/handoff-worker.sbatch", "--listen", "127.0.0.1:0"]
        command += worker_options
        job_environment = environment | {"SLURM_JOB_ID": job_id}
        processes.append(subprocess.Popen(command, env=job_environment, stdout=subprocess.PIPE, start_new_session=True))
        options = dict(re.findall(r"(--\S+) ([^-\s]\S*)", processes[-1].stdout.readline().decode()))
        assert int(options["--time-limit"][:-1]) > min_limit_seconds, (
            "the end time is that of this element of the array"
        )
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
    write_record(tmp_path, 365 * 86400, "TimeLimit=UNLIMITED")
    allocation, _ = start()
    worker_id = find_worker_id(allocation)
    assert f"--time-limit\0{3650 * 86400}s\0" in Path(f"/proc/{worker_id}/cmdline").read_text()


def test_failed_queries_only_delay_the_worker(start_allocation, tmp_path):
    _, start = start_allocation
    (tmp_path / "failures").write_text("1\n2\n")
    start()
    assert (tmp_path / "failures").read_text() == ""


@pytest.mark.parametrize(
    ("fields", "expected_mib"),
    [
        ("Mem=900 MinMemoryNode=0", 900),
        ("Mem=0 MinMemoryNode=1.50G", 1536),
        ("Mem=0 MinMemoryCPU=100M", 200),
        ("Mem=0 GRES=gpu:a:2(IDX:0,2),gpu:1(IDX:1),nic(CNT:4) MinMemoryNode=0 MemPerTres=gres:gpu:300", 900),
    ],
)
def test_memory_is_the_allocated_or_else_the_requested_one(start_allocation, tmp_path, fields, expected_mib):
    cluster, start = start_allocation
    write_record(tmp_path, 600, fields)
    start("env", "-u", "CUDA_VISIBLE_DEVICES", "SLURM_MEM_PER_NODE=7", "SLURM_CPUS_ON_NODE=2")
    assert cluster.get_json("workers")[0]["memory_bytes"] == expected_mib << 20


def test_suspension_past_the_first_time_limit_loses_no_output(start_allocation, tmp_path):
    cluster, start = start_allocation
    (tmp_path / "config").write_text("KillWait = 2 sec\n")
    write_record(tmp_path, 24)  # The worker is to exit 15 s earlier.
    first_limit_time = time.monotonic() + 9
    allocation, _ = start(min_limit_seconds=0)
    task = {"name": "t", "command": "echo saved > out/x", "outputs": ["x"], "results": ["x"]}
    job_id = cluster.submit([task])
    cluster.wait_for_task(job_id, "t", "finished")
    os.killpg(allocation.pid, signal.SIGSTOP)
    time.sleep(max(0, first_limit_time + 1 - time.monotonic()))
    write_record(tmp_path, 600)
    os.killpg(allocation.pid, signal.SIGCONT)
    cluster.run("collect", job_id, "--results", tmp_path / "results")
    assert (tmp_path / "results/t/x").read_text() == "saved\n"
    assert cluster.get_status(job_id)["attempt_count"] == 1

    write_record(tmp_path, 0)  # The end also moves closer.
    os.killpg(allocation.pid, signal.SIGCONT)
    allocation.wait(TIMEOUT_SECONDS)
    assert list((tmp_path / "scratch").iterdir()) == []


@pytest.mark.parametrize("uses_option", [False, True])
def test_worker_gets_the_storage_file(start_allocation, tmp_path, uses_option):
    _, start = start_allocation
    path = tmp_path / "storage.toml"
    path.write_text('[s3.bucket]\nendpoint = "http://127.0.0.1:1"\n')
    allocation, _ = (
        start(worker_options=["--storage", path]) if uses_option else start("env", f"HANDOFF_STORAGE={path}")
    )
    worker = Path(f"/proc/{find_worker_id(allocation)}")
    expected = f"--storage\0{path}\0" if uses_option else f"HANDOFF_STORAGE={path}\0"
    assert expected in (worker / ("cmdline" if uses_option else "environ")).read_text()


def test_cancelled_worker_is_killed_by_the_clock_on_a_busy_node(start_allocation, tmp_path):
    """With KillWait=3, the script kills a hung worker after 20 sleeps or 2 s. Here each sleep takes at least 1 s."""
    _, start = start_allocation
    (tmp_path / "config").write_text("KillWait = 3 sec\nPreemptMode = OFF\n")
    sleep_log = tmp_path / "sleep.log"
    (tmp_path / "sleep").write_text(
        f'#!/bin/sh\n[ "$1" = 0.1 ] && echo >> {sleep_log} && set 1\nexec {shutil.which("sleep")} "$@"\n'
    )
    (tmp_path / "sleep").chmod(0o755)
    allocation, directory = start()
    os.kill(find_worker_id(allocation), signal.SIGSTOP)
    sleep_log.write_text("")
    allocation.terminate()
    assert allocation.wait(TIMEOUT_SECONDS) == 128 + signal.SIGKILL
    assert len(sleep_log.read_text().splitlines()) <= 3
    assert not directory.exists()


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
    os.kill(find_worker_id(allocation), signal.SIGKILL)
    allocation.wait(TIMEOUT_SECONDS)
    cluster.run("cancel", job_id)
    assert (tmp_path / "data/reads.fq").read_text() == "ACGT"
    assert [path for path in directory.rglob("*") if not path.is_dir()] == []
