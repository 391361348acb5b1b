"""The logs and the causes of failed attempts."""

import re

import pytest
from harness import run_handoff

MEBIBYTE = 1 << 20


def format_numbers(count):
    return "".join(f"{number}\n" for number in range(1, count + 1))


def run_failing_task(cluster, command, **keys):
    cluster.run("run", cluster.write_job([{"name": "t", "command": command, "retries": 0, **keys}]), exit_code=1)
    return cluster.get_json("logs", 1, "t")["last_report"]


@pytest.mark.parametrize(
    ("ending", "keys", "outcome"),
    [
        ("exit 1", {}, "failed"),
        ("true", {"outputs": ["x"]}, "missing_output"),
        ("sleep 999", {"timeout": "3s"}, "timeout"),
    ],
)
def test_full_logs_survive_the_worker_and_a_snapshot(start_cluster, ending, keys, outcome):
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--snapshot-interval=1"])
    report = run_failing_task(cluster, f"seq 5000; seq 9000 >&2; {ending}", **keys)
    assert (report["exit"]["outcome"], report["has_truncated_logs"]) == (outcome, False)
    assert (report["exit"]["stdout_tail"], report["exit"]["stderr_tail"]) == (
        format_numbers(5000),
        format_numbers(9000),
    )
    cluster.check_cleanup()
    cluster.workers["worker-0"].kill()
    cluster.kill_scheduler()
    cluster.start_scheduler()
    assert cluster.get_json("logs", 1, "t")["last_report"] == report


def test_long_log_keeps_its_start_and_its_end(cluster):
    log = run_failing_task(cluster, "seq 1000000 >&2; exit 1")["exit"]["stderr_tail"]
    text = format_numbers(1_000_000)
    head, tail = log.split(f"\n[handoff: {len(text) - MEBIBYTE} bytes are omitted]\n")
    assert (head, tail) == (text[: MEBIBYTE // 4], text[-MEBIBYTE * 3 // 4 :])


def test_logs_show_a_failed_attempt_of_a_task_that_succeeded_later(cluster):
    command = "echo attempt=$HANDOFF_ATTEMPT; seq 5000; test $HANDOFF_ATTEMPT = 3"
    cluster.run("run", cluster.write_job([{"name": "t", "command": command}]))
    for attempt in (1, 2):
        text = cluster.run("logs", 1, "t", "--attempt", attempt).stdout
        assert f"--- start to end of stdout\nattempt={attempt}\n{format_numbers(5000)}" in text
    assert "no report of attempt 4" in cluster.run("logs", 1, "t", "--attempt", 4, exit_code=1).stderr


def test_many_failures_keep_bounded_logs_and_spare_those_of_another_job(cluster):
    report = run_failing_task(cluster, "seq 5000; exit 1")
    run = cluster.spawn("run", "run", "--array", "1-20", "--", "sh", "-c", "seq 300000 | tee /dev/stderr; exit 1")
    assert cluster.wait_for_command(run) == 1
    reports = [
        cluster.get_json("logs", 2, f"array/{index}", "--attempt", attempt)["last_report"]
        for index in range(1, 21)
        for attempt in (1, 2, 3)
    ]
    assert all(entry["exit"]["stderr_tail"].endswith("\n300000\n") for entry in reports)
    assert all(entry["has_truncated_logs"] == (len(entry["exit"]["stderr_tail"]) == 4096) for entry in reports)
    assert 0 < sum(not entry["has_truncated_logs"] for entry in reports) <= 8
    assert cluster.get_json("logs", 1, "t")["last_report"] == report


def test_local_run_saves_the_logs_of_failed_tasks(tmp_path, results):
    job = tmp_path / "job.toml"
    job.write_text('axes.n = ["a", "b"]\ntasks.t = { for = ["n"], command = "echo first $n; seq 5000; exit 1" }')
    stderr = run_handoff("run", job, "--results", results, "--local", 1, exit_code=1).stderr
    path = results / ".handoff/failures.log"
    assert str(path) in stderr and len(stderr) < 10_000
    assert all(f"first {value}\n{format_numbers(5000)}" in path.read_text() for value in "ab")


@pytest.mark.parametrize(
    ("command", "pattern"),
    [
        ("yes | head -1", r"exit code 141, .*SIGPIPE.*`head`.*pipefail.*"),
        ("ulimit -c 0; sh -c 'kill -SEGV $$' | cat", r"exit code 139, .* signal 11 \(SIGSEGV, Segmentation fault\)"),
        ("kill -USR1 $$", r"killed by signal 10 \(SIGUSR1.*"),
        ("exit 128", "exit code 128"),
        ("exit 255", "exit code 255"),
    ],
)
def test_error_names_the_signal_behind_an_exit_code(cluster, command, pattern):
    run_failing_task(cluster, command)
    [error] = cluster.get_status(1)["errors"]
    assert re.fullmatch(r"task t failed: attempt 1 on worker worker-\d: " + pattern, error)


def test_suggested_command_ignores_only_the_broken_pipe(cluster):
    run_failing_task(cluster, "yes | head")
    [suggestion] = re.findall(r"write `(.*)`", cluster.run("logs", 1, "t").stdout)
    for writer, exit_code in [("yes", 0), ("false", 1)]:
        job = cluster.write_job([{"name": "t", "command": suggestion.replace("WRITER", writer)}])
        cluster.run("run", job, exit_code=exit_code)
