"""The logs that keep_logs delivers have everything that the command has written."""

import sys

from harness import read_tree
from test_background_processes import CONTAINER, get_exit, make_tasks, write_job_with_overlays
from test_exit_codes import AFTER_EXIT


def test_reopening_a_stream_keeps_its_earlier_bytes(start_cluster, results):
    command = "touch out/x; seq 100000; seq 100000 >&2; echo done > /dev/stdout; (sleep 0.1; echo done > /dev/stderr) &"
    cluster = start_cluster(worker_count=1, cpus=3)
    container_tasks = make_tasks({"t-container": command}, wrapper=CONTAINER, keep_logs=True)
    job = write_job_with_overlays(cluster, {"t": command}, *container_tasks, keep_logs=True)
    cluster.run("run", job, "--results", results)
    expected_lines = [*map(str, range(1, 100001)), "done"]
    for task in ("t", "t-overlay", "t-container"):
        assert cluster.get_tasks(1)[task]["attempt_count"] == 2
        for name in ("stdout.log", "stderr.log"):
            is_complete = (results / task / name).read_text().splitlines() == expected_lines
            assert is_complete, f"{task}/{name}"


def test_process_that_writes_to_the_log_is_no_producer_of_input(start_cluster, results):
    cluster = start_cluster(worker_count=1)
    writer = f"({AFTER_EXIT}; echo cause >&2; false; echo b >> out/x) &"
    # The first attempt reopens its log, so the second one has a pipe.
    command = f"echo a > out/x; [ -p /dev/stdout ] || exec true > /dev/stdout; {writer}"
    cluster.run("run", cluster.write_job(make_tasks({"t": command}, keep_logs=True)), "--results", results, exit_code=1)
    assert "t/x" not in read_tree(results)
    assert get_exit(cluster, "t")["stderr_tail"] == "cause\n"


def test_logs_that_are_not_reopened_are_regular_files(start_cluster, results):
    # A pipe would lose most of the nonblocking write, and fsync would fail.
    program = "import os; os.set_blocking(1, False); os.write(1, 1000000 * b'a'); os.fsync(1)"
    command = f'touch out/x; {sys.executable} -c "{program}"'
    cluster = start_cluster(worker_count=1)
    container_tasks = make_tasks({"t-container": command}, wrapper=CONTAINER, keep_logs=True)
    job = write_job_with_overlays(cluster, {"t": command}, *container_tasks, keep_logs=True)
    cluster.run("run", job, "--results", results)
    for task in ("t", "t-overlay", "t-container"):
        assert cluster.get_tasks(1)[task]["attempt_count"] == 1
        assert (results / task / "stdout.log").stat().st_size == 1000000
