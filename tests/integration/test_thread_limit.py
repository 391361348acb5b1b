"""A program that the kernel refuses a thread reports that and exits with 1."""

import subprocess

import pytest
from harness import BINARY, TIMEOUT_SECONDS, read_tree

JOB = [{"name": "task", "command": "echo text > out/x", "outputs": ["x"], "results": ["x"]}]


def expect_thread_error(cluster, first_refused_thread, *arguments):
    """Runs the binary, whose main thread gets EAGAIN from its thread number `first_refused_thread` on."""
    injection = f"inject=clone,clone3:error=EAGAIN:when={first_refused_thread}+"
    command = ["strace", "-o", cluster.directory / "strace.txt", "-e", "trace=clone,clone3", "-e", injection, BINARY]
    result = subprocess.run(
        [*command, *arguments], env=cluster.environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
    )
    assert result.returncode == 1, result.stderr
    assert "cannot start a thread" in result.stderr


@pytest.mark.parametrize("first_refused_thread", [1, 3, 5])
def test_scheduler_reports_a_refused_thread_and_keeps_its_jobs(stopped_cluster, results, first_refused_thread):
    cluster = stopped_cluster
    cluster.start_scheduler()
    job_id = cluster.submit(JOB)
    cluster.kill_scheduler()
    expect_thread_error(cluster, first_refused_thread, "scheduler", "--state-directory", cluster.state_directory)
    cluster.start_scheduler()
    cluster.start_worker()
    cluster.run("collect", job_id, "--results", results)
    assert read_tree(results) == {"task/x": "text\n"}


def test_run_reports_a_refused_thread_and_can_be_resumed(cluster, results):
    arguments = ["run", cluster.write_job(JOB), "--results", results]
    expect_thread_error(cluster, 1, *arguments)
    cluster.run(*arguments, "--resume")
    assert read_tree(results) == {"task/x": "text\n"}
