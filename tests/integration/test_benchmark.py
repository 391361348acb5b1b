"""The benchmark command and the workload generators in bench/."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS, Argument


def run_script(name: str, *arguments: Argument) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-B", str(REPOSITORY / "bench" / name), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


def run_tiny_benchmark(directory: Path, workload: str, *arguments: Argument) -> subprocess.CompletedProcess[str]:
    options: list[Argument] = ["--workers", 2, "--scale", "0.05", "--size-scale", "0.01", "--directory", directory]
    return run_script("run_benchmark.py", workload, *options, "--json", *arguments)


@pytest.mark.parametrize("workload", ["random-order", "broadcast"])
def test_benchmark_verifies_and_measures_each_repeat(tmp_path: Path, workload: str) -> None:
    result = run_tiny_benchmark(tmp_path, workload, "--system", f"handoff binary={BINARY}", "--repeats", 2)
    assert result.returncode == 0, result.stdout + result.stderr
    runs = [json.loads(line) for line in result.stdout.splitlines()]
    assert [run["seed"] for run in runs] == [1, 2]
    for run in runs:
        assert min(run["seconds"], run["lower_bound_seconds"], run["scheduler_cpu_seconds"]) > 0
        assert len(run["peak_disk_bytes"]) == 2
        assert ("broadcast_seconds" in run) == (workload == "broadcast")
    assert not list(tmp_path.iterdir())


def test_benchmark_reports_a_failed_run_and_keeps_its_logs(tmp_path: Path) -> None:
    result = run_tiny_benchmark(tmp_path, "joint", "--system", f"handoff binary={BINARY} worker=--unknown-option")
    assert result.returncode == 1
    assert "exited with code" in json.loads(result.stdout)["error"]
    assert any("--unknown-option" in path.read_text() for path in tmp_path.glob("benchmark-logs-*/worker-*.log"))


def test_verifier_accepts_a_serial_run_and_rejects_a_flipped_bit(tmp_path: Path) -> None:
    program, job_file, results = tmp_path / "synthetic_task", tmp_path / "job.jsonl", tmp_path / "results"
    subprocess.run(["cc", "-O2", "-o", program, REPOSITORY / "bench" / "synthetic_task.c"], check=True)
    options: list[Argument] = ["--workers", 1, "--size-scale", "0.001", "--program", program]
    job_file.write_text(run_script("generate_workload.py", "random-order", *options).stdout)
    assert run_script("run_serial.py", job_file, results).returncode == 0
    assert run_script("verify_results.py", job_file, results).returncode == 0

    result_file = results / "filter-0-0" / "summary"
    content = bytearray(result_file.read_bytes())
    content[-1] ^= 1
    result_file.write_bytes(content)
    result = run_script("verify_results.py", job_file, results)
    assert result.returncode == 1
    assert "filter-0-0/summary" in result.stdout


def test_run_of_a_peer_fails_when_a_worker_exits(tmp_path: Path) -> None:
    script = f"""
from pathlib import Path
from testbed import RunOptions, Testbed
testbed = Testbed(RunOptions("taskvine", {{}}, Path("{tmp_path}"), Path(), 1, 1, [], [1], 0, 0, 30, 1))
testbed.start_workers(lambda *_: ["false"])
testbed.supervise_job(lambda: False, servers=[])
"""
    result = subprocess.run([sys.executable, "-Bc", script], cwd=REPOSITORY / "bench", capture_output=True, text=True)
    assert "['false'] exited with code 1" in result.stderr
