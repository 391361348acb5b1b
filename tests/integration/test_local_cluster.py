"""`cluster start`, `cluster stop` and `run --local`."""

import json
import os
import shlex
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import BINARY, TIMEOUT_SECONDS, make_wait_command, read_tree, run_handoff, wait_until

ENVIRONMENT = {key: value for key, value in os.environ.items() if key != "HANDOFF_ACCESS"}


def find_processes(directory):
    """Returns the command lines that mention `directory`."""
    command_lines = []
    for path in Path("/proc").glob("[0-9]*"):
        try:
            command_lines.append((path / "cmdline").read_bytes())
        except OSError:
            continue
    return [line for line in command_lines if bytes(directory) in line]


def write_job(directory, command, **keys):
    path = directory / "job.jsonl"
    path.write_text(json.dumps({"name": "t", "command": command, "outputs": ["x"], "results": ["x"], **keys}))
    return path


@pytest.fixture
def directory(tmp_path):
    """The directory for `cluster start`. The teardown stops the cluster."""
    yield tmp_path / "cluster"
    run_handoff("cluster", "stop", "--directory", tmp_path / "cluster", exit_code=None)


@pytest.fixture
def local_environment(tmp_path):
    """Gives `run --local` its own TMPDIR. The teardown checks that no file and no process is left."""
    (tmp_path / "temporary").mkdir()
    yield {**ENVIRONMENT, "TMPDIR": str(tmp_path / "temporary")}
    wait_until(lambda: not find_processes(tmp_path) and not list((tmp_path / "temporary").iterdir()))


def start_cluster(directory, *arguments, **options):
    return run_handoff("cluster", "start", "--directory", directory, *arguments, env=ENVIRONMENT, **options)


def test_start_returns_with_active_workers(directory, tmp_path):
    result = start_cluster(directory, "--workers", 3, "--cpus", 5, "--disk-limit", "64MiB")
    assert result.stdout == f"export HANDOFF_ACCESS={directory}/access\n"
    workers = json.loads(run_handoff("--access", directory / "access", "workers", "--json").stdout)
    # The workers keep 1/32 of the limit as a margin.
    assert [(row["state"], row["cpus"], row["disk_limit_bytes"]) for row in workers] == [("active", 5, 62 << 20)] * 3
    assert "already runs" in start_cluster(directory, "--workers", 1, exit_code=1).stderr

    shutil.copy(directory / "access", tmp_path / "copy")
    run_handoff("cluster", "stop", env={**ENVIRONMENT, "HANDOFF_ACCESS": str(tmp_path / "copy")})
    wait_until(lambda: not find_processes(directory))
    assert "no cluster" in run_handoff("cluster", "stop", "--directory", directory, exit_code=1).stderr


def test_job_continues_after_stop_and_start(directory, tmp_path, results):
    access = ["--access", tmp_path / "access"]
    start_cluster(directory, "--workers", 2, *access)
    run_handoff("submit", write_job(tmp_path, "echo $HANDOFF_ATTEMPT > out/x"), *access)
    wait_until(lambda: "collecting" in run_handoff("jobs", *access).stdout)
    run_handoff("cluster", "stop", "--directory", directory)
    start_cluster(directory, "--workers", 2)
    run_handoff("collect", 1, "--results", results, *access)
    assert read_tree(results) == {"t/x": "1\n"}
    run_handoff("cluster", "stop", *access)
    assert list(directory.glob("worker-*/jobs/*")) == []


def test_failed_start_leaves_no_process(directory):
    assert "--disk-limit" in start_cluster(directory, "--workers", 2, "--disk-limit", "lots", exit_code=1).stderr
    assert find_processes(directory) == []


def test_local_run_fits_wide_task_and_cleans_up(tmp_path, results, local_environment):
    job = write_job(tmp_path, "echo $HANDOFF_CPUS > out/x", cpus=512, memory="100TiB")
    run_handoff("run", job, "--results", results, "--local", 2, env=local_environment)
    assert read_tree(results) == {"t/x": "512\n"}
    assert list((tmp_path / "temporary").iterdir()) == []


@pytest.mark.parametrize(
    "failure", ["exit 1", "/usr/bin/python3 -c 'import signal; data = b\"x\" * (150 << 20); signal.pause()'"]
)
def test_local_retry_does_not_exceed_machine_memory(tmp_path, results, local_environment, failure):
    command = f"echo $((HANDOFF_MEMORY >> 20)) >> {tmp_path}/attempts; {failure}"
    job = write_job(tmp_path, command, memory=["50M", "60M", "100TiB"])
    run_handoff("run", job, "--results", results, "--local", 1, env=local_environment, exit_code=1)
    assert (tmp_path / "attempts").read_text().split() == ["50", "60", "60"]


def test_local_run_shows_first_failure(tmp_path, results, local_environment):
    job = write_job(tmp_path, "printf 'no %s\\n' reads >&2; exit 3", retries=0)
    result = run_handoff("run", job, "--results", results, "--local", 1, env=local_environment, exit_code=1)
    assert "--- end of stderr\nno reads" in result.stderr
    command = result.stderr.split("--- command\n")[1].splitlines()[0]
    assert shlex.split(command)[-1] == json.loads(job.read_text())["command"]


def test_local_run_fails_when_its_last_worker_exits(tmp_path, results, local_environment):
    job = write_job(tmp_path, "kill -KILL $PPID; sleep 600")
    result = run_handoff("run", job, "--results", results, "--local", 1, env=local_environment, exit_code=1)
    assert "worker-0 exited" in result.stderr


@pytest.mark.parametrize(("signal_number", "exit_code"), [(signal.SIGINT, 1), (signal.SIGKILL, -signal.SIGKILL)])
def test_local_cluster_never_outlives_command(tmp_path, results, local_environment, signal_number, exit_code):
    job = write_job(tmp_path, f"touch {tmp_path}/started; {make_wait_command(tmp_path / 'never')}")
    command = [BINARY, "run", job, "--results", results, "--local", "2"]
    process = subprocess.Popen(command, env=local_environment, start_new_session=True)
    try:
        wait_until((tmp_path / "started").exists)
    finally:
        os.killpg(process.pid, signal_number)
    assert process.wait(TIMEOUT_SECONDS) == exit_code
