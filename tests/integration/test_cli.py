"""Arguments, exit codes and output formats."""

import contextlib
import json
import os
import pty
import re
import subprocess

import pytest
from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS, run_handoff, wait_until

COMMANDS = [
    *["run", "submit", "validate", "collect", "wait", "cancel", "put"],
    *["status", "jobs", "tasks", "objects", "events", "workers", "logs", "explain"],
    *["scheduler", "worker", "worker drain", "access create", "cluster start", "cluster stop"],
    *["pool slurm", "pool command"],
]


@pytest.mark.parametrize("command", COMMANDS)
def test_command_has_help_and_documented_options(command):
    options = set(re.findall(r"--[a-z][a-z-]+", run_handoff(*command.split(), "--help").stdout))
    assert {"--json", "--access"} <= options
    manual = (REPOSITORY / "docs/commands.md").read_text()
    assert f"`{command}" in manual
    assert options <= set(re.findall(r"--[a-z][a-z-]+", manual))


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ([], "subcommand"),
        (["sumbit", "job.toml"], "sumbit"),
        (["cluster", "halt"], "halt"),
        (["submit", "--cpus", "2", "--array", "1-3", "--", "true"], "no option --cpus; for tasks, `cpus` is a key"),
        (["submit", "--array", "1-3", "--nodes", "2", "--", "ls", "-l"], "argument --nodes;"),
        (["status"], "ID"),
        (["status", "x"], "ID: x is not a decimal integer"),
        (["worker"], "--directory"),
        (["worker", "--directory=d", "--disk-limit=lots"], "lots"),
        (["collect", "1", "--results", ""], "--results: the path is empty"),
        (["submit", "job.toml", "--results", ""], "--results: the path is empty"),
        (["run", "job.toml", "--results", "gs://bucket/run"], "gs://bucket/run"),
        (["collect", "1", "--results", "gs://bucket"], "is a URL"),
        (["submit", "job.toml", "--priority=2000000"], "--priority"),
        (["events", "1", "--kind=failed"], "task_failed"),
    ],
)
def test_usage_error_names_cause_and_exits_with_2(arguments, cause):
    assert cause in run_handoff(*arguments, exit_code=2).stderr


def test_validate_prints_one_line_of_json():
    (line,) = run_handoff("validate", "--json", "--array", "1-3", "--", "true").stdout.splitlines()
    assert json.loads(line)["task_count"] == 3


def test_missing_access_file_is_explained():
    assert "HANDOFF_ACCESS" in run_handoff("jobs", exit_code=1, env={}).stderr


def test_access_file_is_private_and_never_replaced(tmp_path, closed_address):
    arguments = ["access", "create", "--scheduler", closed_address, "--output", tmp_path / "access"]
    run_handoff(*arguments)
    assert (tmp_path / "access").stat().st_mode & 0o777 == 0o600
    before = (tmp_path / "access").read_text()
    run_handoff(*arguments, exit_code=1)
    assert (tmp_path / "access").read_text() == before


def test_wrong_secret_fails_without_retries(cluster, tmp_path):
    run_handoff("access", "create", "--scheduler", cluster.address, "--output", tmp_path / "other")
    assert "rejected the secret" in cluster.run("wait", 1, "--access", tmp_path / "other", exit_code=1).stderr


@pytest.mark.parametrize(
    ("tasks", "cause"),
    [
        ([{"name": "a", "inputs": ["a/x"], "outputs": ["x"]}], "cycle"),
        ([{"name": "a", "inputs": ["absent/x"]}], "absent"),
        ([{"name": "a", "colour": "red"}], "colour"),
        ([{"name": "twice"}, {"name": "twice"}], "twice"),
        ([{"name": "a", "outputs": ["../x"]}], "../x"),
    ],
)
def test_invalid_job_is_not_submitted(start_cluster, results, tasks, cause):
    cluster = start_cluster(worker_count=0)
    job = cluster.write_job([{"command": "true", **task} for task in tasks])
    for arguments in (["validate", job], ["submit", job], ["run", job, "--results", results]):
        result = cluster.run(*arguments, exit_code=2)
        assert f"{job}:{len(tasks)}:" in result.stderr and cause in result.stderr
        assert result.stdout == ""
    assert cluster.get_json("jobs") == []
    assert not results.exists()


def test_json_has_numbers_and_zero_values(cluster):
    status = cluster.get_json("run", cluster.write_job([{"name": "t", "command": "true"}]))
    assert status == cluster.get_status(1)
    expected = {"state": "finished", "attempt_count": 1, "rerun_count": 0, "errors": []}
    expected |= {"bytes_written": 0, "bytes_transferred": 0, "peak_bytes_stored": 0}
    assert {key: status[key] for key in expected} == expected
    assert status["task_counts"] == {
        "waiting": 0,
        "ready": 0,
        "running": 0,
        "finished": 1,
        "failed": 0,
        "cancelled": 0,
        "skipped": 0,
    }
    workers = {row["name"]: (row["state"], row["bytes_sent"]) for row in cluster.get_json("workers")}
    assert workers == {"worker-0": ("active", 0), "worker-1": ("active", 0)}


def test_tables_have_titles_and_rows(cluster):
    job_id = cluster.submit(
        [{"name": "t", "command": "head -c 2048 /dev/zero > out/x", "outputs": ["x"], "results": ["x"]}]
    )
    cluster.wait_for_task(job_id, "t", "finished")
    for arguments, pattern in [
        (["jobs"], r"ID +NAME +STATE.*\n1 .* collecting"),
        (["workers"], r"NAME +STATE.*\nworker-\d +active"),
        (["tasks", 1], r"NAME +STATE.*\nt +finished"),
        (["objects", 1], r"NAME +STATE.*\nt/x +stored +2.0 KiB"),
        (["events", 1], r"TIME +KIND.*\n20\d\d-.* submitted"),
        (["status", 1], r"State: +collecting"),
    ]:
        assert re.search(pattern, cluster.run(*arguments).stdout), arguments
    assert "no job 7" in cluster.run("status", 7, exit_code=1).stderr


def test_slow_preparation_is_reported(cluster, tmp_path):
    os.mkfifo(tmp_path / "job.toml")
    cluster.spawn("run", "run", tmp_path / "job.toml")
    wait_until(lambda: "computing the checksums" in cluster.read_log("run"))
    (tmp_path / "job.toml").write_text('tasks.t.command = "true"')
    wait_until(lambda: "job 1 finished" in cluster.read_log("run"))


def test_progress_lines_without_terminal(start_cluster):
    cluster = start_cluster(worker_count=0)
    cluster.spawn("run", "run", "--array", "1-4", "--", "true")
    wait_until(lambda: "0/4 tasks" in cluster.read_log("run"))
    assert cluster.get_status(1)["notes"][0] in cluster.read_log("run")
    cluster.start_worker()
    wait_until(lambda: re.search("job 1 finished after .*4/4 tasks", cluster.read_log("run")))
    assert "\x1b" not in cluster.read_log("run")


def test_progress_bar_on_terminal(start_cluster):
    cluster = start_cluster(worker_count=0)
    controller, terminal = pty.openpty()
    command = [BINARY, "run", "--array", "1-4", "--", "true"]
    with (
        subprocess.Popen(command, env=cluster.environment, stderr=terminal) as process,
        open(controller, "rb", 0) as screen,
    ):
        os.close(terminal)
        output = b""
        while b"[....................] 0/4 tasks" not in output:
            output += screen.read(4096)
        cluster.start_worker()
        with contextlib.suppress(OSError):  # EIO marks the end.
            while True:
                output += screen.read(4096)
        assert process.wait(TIMEOUT_SECONDS) == 0
    assert b"\x1b[Jhandoff: job 1 finished" in output


def test_scheduler_and_client_do_not_reuse_closed_standard_descriptors(stopped_cluster, results):
    cluster = stopped_cluster
    cluster.launchers["scheduler"] = cluster.launchers["run"] = ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"]
    cluster.start_scheduler()
    client = cluster.spawn("run", "run", "--results", results, "--array", "1", "--", "true")
    wait_until(lambda: cluster.get_json("jobs"), "the job is submitted")
    for process in (cluster.scheduler, client):
        assert [os.readlink(f"/proc/{process.pid}/fd/{descriptor}") for descriptor in range(3)] == ["/dev/null"] * 3
