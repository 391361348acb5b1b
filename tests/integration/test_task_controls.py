"""Limits, priorities and wrappers."""

import sys

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until


def test_array_sets_task_index(cluster, tmp_path):
    (tmp_path / "indexes").mkdir()
    command = ["sh", "-c", 'touch "$0/$HANDOFF_TASK_INDEX"', tmp_path / "indexes"]
    assert cluster.run("submit", "--array", "3-5,9", "--", *command).stdout == "1\n"
    cluster.run("wait", 1)
    assert sorted(read_tree(tmp_path / "indexes")) == ["3", "4", "5", "9"]


def test_failed_task_limit_ends_job(cluster):
    job = cluster.write_job('axes.n = 500\ntasks.t = { for = ["n"], retries = 0, command = "false" }')
    cluster.run("run", job, "--max-failed-tasks", 3, exit_code=1)
    status = cluster.get_status(1)
    assert status["state"] == "failed"
    assert status["task_counts"]["failed"] >= 3 and status["task_counts"]["cancelled"] > 400


def test_failed_task_limit_keeps_results_until_collected(cluster, results, tmp_path):
    job = [
        {"name": "good", "command": "echo made > out/x", "outputs": ["x"], "results": ["x"]},
        {"name": "bad", "command": "false", "inputs": ["good/x"], "retries": 0},
        {"name": "endless", "command": make_wait_command(tmp_path / "never")},
        {"name": "wide", "command": "true", "cpus": 8},
    ]
    job_id = cluster.submit(job, "--max-failed-tasks", 1)
    cluster.wait_for_task(job_id, "bad", "failed")
    cluster.kill_scheduler()
    cluster.start_scheduler()
    cluster.start_worker(cpus=8)
    assert cluster.get_status(job_id)["state"] == "collecting"
    assert "max_failed_tasks=1" in cluster.run("collect", job_id, "--results", results, exit_code=1).stderr
    assert read_tree(results) == {"good/x": "made\n"}
    assert cluster.get_tasks(job_id)["wide"]["attempt_count"] == 0


def test_max_concurrent_caps_array(cluster, tmp_path):
    # mkdir fails if another task of the array holds the directory.
    command = f"mkdir {tmp_path}/lock; sleep 0.05; rmdir {tmp_path}/lock"
    job = f'axes.n = 8\ntasks.t = {{ for = ["n"], max_concurrent = 1, retries = 0, command = "{command}" }}'
    cluster.run("run", cluster.write_job(job))


def test_higher_priority_runs_first(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=0)
    command = ["sh", "-c", f"echo $HANDOFF_JOB_ID >> {tmp_path}/order"]
    for priority in (-1, 5, 0):
        cluster.run("submit", f"--priority={priority}", "--array", "1-3", "--", *command)
    cluster.start_worker(cpus=1)
    for job_id in (1, 2, 3):
        cluster.run("wait", job_id)
    assert "".join((tmp_path / "order").read_text().split()) == "222333111"


@pytest.mark.parametrize(
    ("keys", "expected_outcome"),
    [
        ({"command": "sleep 600", "timeout": "200ms"}, "timeout"),
        (
            {
                "command": [sys.executable, "-c", "import time; b = b'x' * 200_000_000; time.sleep(600)"],
                "memory": "50MB",
            },
            "out_of_memory",
        ),
    ],
)
def test_exceeded_limit_is_reported_as_such(cluster, keys, expected_outcome):
    cluster.run("run", cluster.write_job([{"name": "t", "retries": 0, **keys}]), exit_code=1)
    assert cluster.get_json("logs", 1, "t")["last_report"]["exit"]["outcome"] == expected_outcome


def test_wrapper_precedes_command(cluster, results):
    task = {"name": "t", "wrapper": ["env", "WRAPPED=yes"], "command": "echo $WRAPPED > out/x"}
    cluster.run("run", cluster.write_job([{**task, "outputs": ["x"], "results": ["x"]}]), "--results", results)
    assert read_tree(results) == {"t/x": "yes\n"}


def test_waiting_drain_fails_if_the_worker_is_lost(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1)
    cluster.submit([{"name": "t", "command": f"touch {tmp_path}/started; {make_wait_command(tmp_path / 'gate')}"}])
    wait_until((tmp_path / "started").exists, "the task starts")
    drain = cluster.spawn("drain", "worker", "drain", "worker-0", "--wait")
    cluster.wait_for_workers(["worker-0"], "draining")
    cluster.start_worker()
    cluster.workers["worker-0"].kill()
    assert drain.wait(TIMEOUT_SECONDS) == 1
    assert "was lost before its drain was complete" in cluster.read_log("drain")


def test_drain_hands_over_sole_copies(start_cluster):
    cluster = start_cluster(worker_count=1, cpus=1)
    job_id = cluster.submit(
        [
            {"name": "producer", "command": "echo > out/x", "outputs": ["x"]},
            {"name": "consumer", "command": "true", "inputs": ["producer/x"], "cpus": 4},
        ]
    )
    cluster.wait_for_task(job_id, "producer", "finished")
    cluster.start_worker(cpus=1)
    assert [row["state"] for row in cluster.get_json("worker", "drain", "worker-0", "--wait")] == ["drained"]
    drained = cluster.workers["worker-0"]
    assert drained.process.wait(TIMEOUT_SECONDS) == 0
    assert drained.list_job_entries() == []
    cluster.start_worker(cpus=4)
    cluster.run("wait", job_id)
    assert cluster.get_status(job_id)["attempt_count"] == 2
    assert "no worker named other" in cluster.run("worker", "drain", "other", exit_code=1).stderr


@pytest.mark.parametrize("option", ["--idle-timeout", "--time-limit"])
def test_worker_exits_by_itself(start_cluster, option):
    cluster = start_cluster(worker_count=0)
    worker = cluster.start_worker(option, "3s", wait=False)
    assert worker.process.wait(TIMEOUT_SECONDS) == 0
    wait_until(lambda: [row["state"] for row in cluster.get_json("workers")] == ["drained"])
