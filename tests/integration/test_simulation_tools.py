"""The pipeline generator, the driver and the search in bench/, with the simulator of this build."""

import json
import re
import subprocess
from pathlib import Path

from harness import BINARY, TIMEOUT_SECONDS
from test_benchmark import run_script

SIMULATOR = Path(BINARY).with_name("handoff_simulator")


def run_driver(directory, *arguments):
    options = ["--quick", "--simulator", SIMULATOR, "--processes", 2, "--cache-directory", directory / "cache"]
    return run_script("run_simulations.py", *arguments, *options)


def test_pipeline_depends_only_on_its_seed():
    jobs = [
        run_script("generate_pipeline.py", "--program", "x", "--max-tasks", 200, "--seed", seed) for seed in (1, 1, 2)
    ]
    assert jobs[0].stdout == jobs[1].stdout != jobs[2].stdout


def test_driver_prints_ratios_and_a_command_that_repeats_the_case(tmp_path):
    slower = "slower=--spawn-us 60000000"
    result = run_driver(tmp_path, "random", "--count", 1, "--max-tasks", 200, "--compare", slower)
    assert result.returncode == 0, result.stdout + result.stderr
    assert float(re.search(r"/slower=([\d.]+)", result.stdout)[1]) < 1
    command = re.search(r"random-1: (.*)", result.stdout)[1].replace("job.jsonl", str(tmp_path / "job.jsonl"))
    repeated = subprocess.run(command, shell=True, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert re.search(r"makespan_s=[\d.]+", result.stdout)[0] in repeated.stdout


def test_driver_reports_a_job_that_fails(tmp_path):
    result = run_driver(tmp_path, "random", "--count", 1, "--max-tasks", 200, "--options=--disk-limit 10")
    assert result.returncode == 1
    assert "FAILED with subject: 1 of 1 cases" in result.stdout


def test_driver_repeats_a_trace(tmp_path):
    tasks = [
        {"id": "a", "inputFiles": ["in"], "outputFiles": ["x"]},
        {"id": "b", "inputFiles": ["x"], "outputFiles": []},
    ]
    files = [{"id": name, "sizeInBytes": 1000} for name in ("in", "x")]
    execution = {"makespanInSeconds": 4000, "tasks": [{"id": name, "runtimeInSeconds": 2000} for name in "ab"]}
    workflow = {"specification": {"tasks": tasks, "files": files}, "execution": execution}
    (tmp_path / "trace.json").write_text(json.dumps({"workflow": workflow}))
    result = run_driver(tmp_path, "traces", "--traces", tmp_path)
    # Two tasks of 1 s, with a factor of 0.6 to 1.4 per sample, on workers that are up to 2 times slower.
    assert 1.2 < float(re.search(r"trace-scaled +makespan_s=([\d.]+)", result.stdout)[1]) < 6


def test_search_writes_the_job_that_it_reports(tmp_path):
    options = ["--searches", 1, "--steps", 5, "--max-tasks", 100, "--output-directory", tmp_path]
    result = run_script("search_cliffs.py", "--simulator", SIMULATOR, *options)
    ratio, command = re.fullmatch(r" *([\d.]+) [a-z,]+: (.*)\n", result.stdout).groups()
    assert float(ratio) > 0
    repeated = subprocess.run(command, shell=True, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert repeated.stdout.startswith("state=finished")
