"""Drains that are followed to their end, and decisions that survive a restart of the scheduler."""

import os
import signal
import time
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until


def start_blocked_task(cluster, tmp_path):
    """Returns the job id. The task runs until the file `release` exists."""
    command = f"echo start >> {tmp_path}/starts; {make_wait_command(tmp_path / 'release')}"
    job_id = cluster.submit([{"name": "t", "command": command}])
    wait_until((tmp_path / "starts").exists)
    return job_id


def finish_job(cluster, job_id, tmp_path):
    (tmp_path / "release").touch()
    cluster.run("wait", job_id)


def crash_worker(worker):
    """Kills the supervisor too, so that nothing reports the exit."""
    process_id = worker.process.pid
    os.kill(process_id, signal.SIGSTOP)
    os.waitid(os.P_PID, process_id, os.WSTOPPED)  # Until then, a thread could see the supervisor's exit.
    child_ids = [
        int(word) for path in Path(f"/proc/{process_id}/task").glob("*/children") for word in path.read_text().split()
    ]
    for child_id in child_ids:
        os.kill(child_id, signal.SIGKILL)
    worker.kill()


def test_wait_fails_if_a_worker_is_lost_behind_a_later_one_with_its_name(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1)
    job_id = start_blocked_task(cluster, tmp_path)
    namesake = cluster.spawn("namesake", "worker", "--directory", tmp_path / "namesake", "--name", "worker-0")
    wait_until(lambda: [row["state"] for row in cluster.get_json("workers")] == ["active"] * 2)
    drain = cluster.spawn("drain", "worker", "drain", "worker-0", "--wait")
    assert namesake.wait(TIMEOUT_SECONDS) == 0
    cluster.workers.pop("worker-0").kill()
    assert drain.wait(TIMEOUT_SECONDS) == 1
    cluster.run("cancel", job_id)


def test_wait_fails_if_the_worker_restarts_and_the_crash_is_counted(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1)
    job_id = start_blocked_task(cluster, tmp_path)
    drain = cluster.spawn("drain", "worker", "drain", "worker-0", "--wait")
    cluster.wait_for_workers(["worker-0"], "draining")
    crash_worker(cluster.workers["worker-0"])
    cluster.start_worker(name="worker-0")
    assert drain.wait(TIMEOUT_SECONDS) == 1
    assert [row["loss_count"] for row in cluster.get_json("workers")] == [1]
    finish_job(cluster, job_id, tmp_path)


def test_drain_of_a_lost_worker_fails(start_cluster):
    cluster = start_cluster(worker_count=2)
    cluster.workers.pop("worker-0").kill()
    wait_until(lambda: "lost" in [row["state"] for row in cluster.get_json("workers")])
    assert "is lost" in cluster.run("worker", "drain", "worker-0", exit_code=1).stderr


@pytest.mark.parametrize(("kill_after", "restarts_scheduler"), [("0s", False), ("3s", True)])
def test_drain_moves_the_task_at_its_deadline(start_cluster, tmp_path, kill_after, restarts_scheduler):
    cluster = start_cluster(worker_count=1)
    job_id = start_blocked_task(cluster, tmp_path)
    cluster.start_worker()
    cluster.run("worker", "drain", "worker-0", "--kill-after", kill_after)
    if restarts_scheduler:
        cluster.kill_scheduler()
        cluster.start_scheduler()
    assert cluster.workers["worker-0"].process.wait(TIMEOUT_SECONDS) == 0
    wait_until(lambda: (tmp_path / "starts").read_text() == "start\n" * 2, "the task starts on the other worker")
    finish_job(cluster, job_id, tmp_path)


def test_oversized_task_counts_towards_max_failed_tasks_after_a_restart(start_cluster, results):
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", "5MB"])
    oversized_command = "head -c 8000000 /dev/zero > out/o; sleep 600"
    job_id = cluster.submit(
        [
            {"name": "job", "max_failed_tasks": 1},
            {"name": "first", "command": "echo > out/o", "outputs": ["o"], "results": ["o"]},
            {"name": "oversized", "command": oversized_command, "inputs": ["first/o"], "outputs": ["o"]},
            {"name": "later", "command": "true", "optional_inputs": ["oversized/o"]},
        ]
    )
    wait_until(lambda: "max_failed_tasks" in str(cluster.get_status(job_id)["notes"]), "the job is stopped")
    cluster.kill_scheduler()
    cluster.start_scheduler()
    cluster.wait_for_workers(["worker-0"])
    assert "max_failed_tasks" in str(cluster.get_status(job_id)["notes"])
    cluster.run("collect", job_id, "--results", results, exit_code=1)


def test_silent_client_keeps_its_timeout_after_a_restart(start_cluster, tmp_path, results):
    options = ["--missing-input-timeout", "200ms"]
    cluster = start_cluster(worker_count=1, scheduler_arguments=options)
    (tmp_path / "reference").write_text("ACGT")
    command = f"touch {tmp_path}/started; {make_wait_command(tmp_path / 'release')}; cp in/files/reference out/o"
    task = {"name": "t", "command": command, "inputs": ["files/reference"], "outputs": ["o"], "results": ["o"]}
    job = cluster.write_job([{"name": "job", "files": {"reference": str(tmp_path / "reference")}}, task])
    client = cluster.spawn("run", "run", job, "--results", results)
    wait_until((tmp_path / "started").exists)
    client.send_signal(signal.SIGSTOP)
    try:
        cluster.workers.pop("worker-0").kill()
        wait_until(lambda: cluster.get_json("workers")[0]["state"] == "lost")
        cluster.kill_scheduler()
        cluster.start_scheduler(*options)
        cluster.start_worker(name="replacement")
        time.sleep(2)  # Ten times the --missing-input-timeout.
    finally:
        client.send_signal(signal.SIGCONT)
    (tmp_path / "release").touch()
    assert cluster.wait_for_command(client) == 0
    assert read_tree(results) == {"t/o": "ACGT"}
