"""Kept logs are files that have everything that the command has written, and that their readers have read."""

import sys

import pytest
from harness import read_tree
from test_background_processes import CONTAINER, get_exit, make_tasks, write_job_with_overlays


def run_in_each_sandbox(start_cluster, results, commands, exit_code=0, **keys):
    """Runs each command without an overlay, with one and in a container. Returns the cluster and the task names."""
    cluster = start_cluster(worker_count=1, cpus=4)
    commands = {name: f"touch out/x; {command}" for name, command in commands.items()}
    container_commands = {f"{name}-container": command for name, command in commands.items()}
    container_tasks = make_tasks(container_commands, wrapper=CONTAINER, keep_logs=True, **keys)
    job = write_job_with_overlays(cluster, commands, *container_tasks, keep_logs=True, **keys)
    cluster.run("run", job, "--results", results, exit_code=exit_code)
    return cluster, [name + suffix for name in commands for suffix in ("", "-overlay", "-container")]


@pytest.mark.parametrize("rerun", ["consistent", "never"])
def test_reopening_a_log_fails_the_task_without_a_retry(start_cluster, results, rerun):
    commands = {
        "stdout": "echo a; echo b > /dev/stdout",
        "stderr": "echo a >&2; echo b > /dev/stderr",
        "stderr-appended": "echo a >> /dev/stderr",
        "stderr-background": "(sleep 0.1; echo a > /dev/stderr) &",
    }
    cluster, names = run_in_each_sandbox(start_cluster, results, commands, exit_code=1, rerun=rerun, retries=2)
    assert read_tree(results) == {}
    tasks = cluster.get_tasks(1)
    for name in names:
        expected_text = "`>&1` instead of `> /dev/stdout`" if "stdout" in name else "`>&2` instead of `> /dev/stderr`"
        assert expected_text in get_exit(cluster, name)["message"], name
        assert tasks[name]["attempt_count"] == 1, name


def test_both_remedies_keep_the_earlier_text(start_cluster, results):
    commands = {"t": "echo a >&2; echo b | tee >(cat >&2)"}
    _, names = run_in_each_sandbox(start_cluster, results, commands)
    for name in names:
        assert read_tree(results / name) == {"x": "", "stdout.log": "b\n", "stderr.log": "a\nb\n"}


def test_logs_are_regular_files(start_cluster, results):
    # A pipe would lose most of the nonblocking write, fsync would fail, and a pause could cut a write short.
    program = "import os; os.set_blocking(1, False); os.write(1, 1000000 * b'a'); os.fsync(1); os.fsync(2)"
    cluster, names = run_in_each_sandbox(start_cluster, results, {"t": f'{sys.executable} -c "{program}"'})
    for name in names:
        assert cluster.get_tasks(1)[name]["attempt_count"] == 1
        assert (results / name / "stdout.log").stat().st_size == 1000000


@pytest.mark.parametrize("key", ["inputs", "optional_inputs"])
@pytest.mark.parametrize("log_name", ["stdout.log", "stderr.log"])
def test_log_of_an_equivalent_task_is_refused_as_an_input(stopped_cluster, key, log_name):
    def validate_job(input_name, exit_code):
        tasks = make_tasks({"align": "true"}, keep_logs=True, rerun="equivalent")
        tasks += make_tasks({"report": "true"}, **{key: [input_name]})
        return stopped_cluster.run("validate", stopped_cluster.write_job(tasks), exit_code=exit_code).stderr

    validate_job("align/x", exit_code=0)
    assert "a log of task align cannot be an input" in validate_job(f"align/{log_name}", exit_code=2)
