"""Values reach the job unchanged, from the command line and from the Python client."""

import os
import subprocess
import sys
import warnings
from pathlib import Path

import pytest
from handoff import Client, Job
from harness import BINARY, REPOSITORY, Cluster, read_tree


def test_array_command_keeps_brackets(cluster: Cluster, tmp_path: Path) -> None:
    arguments = ["[Nn]", "[21,31]", "[]", "", "--", "--results="]
    script = f'printf "%s\\n" "$@" > {tmp_path}/arguments'
    cluster.run("run", "--array", "1", "--", "sh", "-c", script, "sh", *arguments)
    assert (tmp_path / "arguments").read_text().splitlines() == arguments


@pytest.mark.parametrize("option", ["--results=", "--results"])
def test_missing_value_does_not_consume_next_option(cluster: Cluster, tmp_path: Path, option: str) -> None:
    job_file = cluster.write_job([{"name": "step", "command": "touch out/o", "outputs": ["o"], "results": ["o"]}])
    process = cluster.run("run", job_file, "--resume", option, "--dry-run", cwd=tmp_path, exit_code=2)
    assert "--results: the" in process.stderr
    assert cluster.get_json("jobs") == []


def test_events_accepts_every_kind(cluster: Cluster) -> None:
    job_id = cluster.submit([{"hold_on_failure": "1h", "name": "job"}, {"name": "a", "command": "false", "retries": 0}])
    cluster.run("wait", job_id, exit_code=1)
    for kind, expected_count in [("held", 1), ("takeover", 0), ("mirroring", 0), ("disks_full", 0)]:
        assert len(cluster.get_json("events", job_id, "--kind", kind)) == expected_count
    cluster.run("cancel", job_id)


def test_python_paths_stay_paths(cluster: Cluster, tmp_path: Path, results: Path) -> None:
    client = Client(cluster.access_file, program=BINARY)
    program = tmp_path / "align {v2}"
    program.write_text("#!/bin/sh\necho aligned > out/o\n")
    program.chmod(0o755)
    job = Job("job")
    job.add_task("step", program, outputs=["o"], results=["o"])
    client.run_job(job, bytes(results))
    assert read_tree(results) == {"step/o": "aligned\n"}

    job_file = tmp_path / "paths.toml"
    job_file.write_text(
        "files.f = 'missing'\ntasks.step = {inputs = 'files/f', outputs = 'o', results = 'o', command = 'false'}"
    )
    client.run_job(job_file, tmp_path / "second", overrides={"files.f": program, "tasks.step.command": program})
    assert read_tree(tmp_path / "second") == {"step/o": "aligned\n"}
    step = {"command": program, "outputs": "o", "results": "o"}
    client.run_job(job_file, tmp_path / "third", overrides={"files": {}, "tasks.step": step})
    assert read_tree(tmp_path / "third") == {"step/o": "aligned\n"}


def test_python_refuses_to_run_without_exit_codes(tmp_path: Path) -> None:
    # Only a main thread can set a handler, and pytest-xdist does not always run the tests in one.
    script = """
import signal, sys, handoff
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
handoff.Client(program=sys.argv[1]).reproduce_task("missing.toml", "step", "reproduction")
"""
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "python")}
    command = [sys.executable, "-c", script, BINARY]
    process = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert "HandoffError: SIGCHLD" in process.stderr.splitlines()[-1], process.stderr


def test_python_warning_does_not_lose_job_id(cluster: Cluster) -> None:
    client = Client(cluster.access_file, program=BINARY)
    job = Job("job")
    job.add_file("unused", cluster.access_file)
    job.add_task("step", "true")
    with warnings.catch_warnings(record=True) as shown_warnings:
        warnings.simplefilter("error")
        with pytest.raises(UserWarning, match="no task gets file"):
            client.validate_job(job)
        job_id = client.submit_job(job)
    assert "no task gets file" in str(shown_warnings[0].message)
    assert client.wait_for_job(job_id).state == "finished"
