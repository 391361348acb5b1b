"""A job fails for disk space only if waiting cannot help."""

import time

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, wait_until

MEGABYTE = 1_000_000
SHORT_LEASE = ("--lease", "3s")


def make_task(name, size_mb=0, inputs=(), prefix="true", **keys):
    """The task writes the output `o`, and has an exact hint."""
    command = f"{prefix}; head -c {size_mb * MEGABYTE} /dev/zero > out/o"
    hint = size_mb * MEGABYTE + 100_000
    return {"name": name, "inputs": list(inputs), "outputs": ["o"], "disk": hint, "command": command, **keys}


def wait_for_finished_tasks(cluster, job_id, task_count):
    wait_until(lambda: cluster.get_status(job_id)["task_counts"]["finished"] >= task_count)


@pytest.mark.parametrize("stop", ["drain", "signal"])
def test_job_that_ran_ahead_on_two_disks_survives_the_drain_of_one(start_cluster, stop):
    arguments = ("--disk-limit", "40MB", "--drain-timeout", "6s")
    cluster = start_cluster(scheduler_arguments=SHORT_LEASE, worker_arguments=arguments)
    gate = cluster.directory / "gate"
    tasks = [make_task("index", prefix=make_wait_command(gate))]
    for sample in range(8):
        tasks += [make_task(f"align{sample}", 8), make_task(f"sort{sample}", 8, ["index/o", f"align{sample}/o"])]
    job_id = cluster.submit(tasks)
    wait_for_finished_tasks(cluster, job_id, 5)
    worker = next(
        worker for worker in cluster.workers.values() if worker.name != cluster.get_tasks(job_id)["index"]["worker"]
    )
    if stop == "drain":
        cluster.run("worker", "drain", worker.name)
    else:
        worker.process.terminate()
    time.sleep(1)
    gate.touch()
    worker.process.wait(TIMEOUT_SECONDS)
    if stop == "signal":
        cluster.start_worker(*arguments, name=worker.name)
    cluster.run("wait", job_id)


def test_job_waits_for_the_restart_of_the_only_disk_that_it_fits(start_cluster):
    cluster = start_cluster(1, scheduler_arguments=SHORT_LEASE, worker_arguments=("--disk-limit", "40MB"))
    large = cluster.start_worker("--disk-limit", "200MB", "--drain-timeout", "2s")
    job_id = cluster.submit([make_task("align", 50), make_task("call", 0, ["align/o"], resources={"license": 1})])
    cluster.wait_for_task(job_id, "align", "finished")
    large.process.terminate()
    cluster.start_worker("--disk-limit", "40MB", "--resource", "license=1")
    assert large.process.wait(TIMEOUT_SECONDS) == 1
    wait_until(lambda: any("waiting for disk space" in note for note in cluster.get_status(job_id).get("notes", [])))
    time.sleep(4)
    cluster.start_worker("--disk-limit", "200MB", "--resource", "license=1", name=large.name)
    cluster.run("wait", job_id)


def test_job_waits_for_the_space_of_a_job_that_needs_another_worker(start_cluster):
    cluster = start_cluster(1, scheduler_arguments=SHORT_LEASE, worker_arguments=("--disk-limit", "50MB"))
    first_id = cluster.submit([make_task("make", 30), make_task("count", 0, ["make/o"], resources={"gpu": 1})])
    cluster.wait_for_task(first_id, "make", "finished")
    second_id = cluster.submit([make_task("make", 30), make_task("count", 0, ["make/o"])])
    wait_until(lambda: any("other jobs hold" in note for note in cluster.get_status(second_id).get("notes", [])))
    wait_until(lambda: any("(most of all job 1)" in note for note in cluster.get_status(second_id).get("notes", [])))
    time.sleep(5)
    assert cluster.get_status(second_id)["attempt_count"] == 0
    cluster.start_worker("--disk-limit", "50MB", "--resource", "gpu=1")
    for job_id in (first_id, second_id):
        cluster.run("wait", job_id)


@pytest.mark.parametrize("is_directory", [True, False])
def test_tasks_that_run_ahead_leave_space_for_the_inputs_in_a_sandbox(start_cluster, is_directory):
    cluster = start_cluster(1, scheduler_arguments=SHORT_LEASE, worker_arguments=("--disk-limit", "100MB"))
    gate = cluster.directory / "gate"
    index = make_task("index", 20, prefix="touch out/flag", outputs=["o", "flag"])
    if is_directory:
        index.update(
            disk="41MB", command=f"touch out/flag; mkdir out/o; head -c {20 * MEGABYTE} /dev/zero > out/o/data"
        )
    tasks = [index, make_task("config", prefix=make_wait_command(gate))]
    for sample in range(20):
        inputs = ["index/o", "config/o", f"trim{sample}/o"]
        tasks += [make_task(f"trim{sample}", 5, ["index/flag"])]
        tasks += [make_task(f"align{sample}", 0, inputs, copy_inputs=not is_directory)]
    job_id = cluster.submit(tasks)
    wait_for_finished_tasks(cluster, job_id, 8)
    wait_until(lambda: cluster.get_status(job_id)["task_counts"]["running"] == 1)
    gate.touch()
    cluster.run("wait", job_id)


def test_job_finishes_behind_a_small_uncollected_result(start_cluster, results):
    cluster = start_cluster(1, cpus=1, worker_arguments=("--disk-limit", "100MB"))
    first_id = cluster.submit([{"name": "tiny", "outputs": ["o"], "results": ["o"], "command": "echo > out/o"}])
    cluster.wait_for_task(first_id, "tiny", "finished")
    job = f"""
axes.sample = 3
[tasks.make]
for = "sample"
outputs = "o"
command = "head -c {49 * MEGABYTE} /dev/zero > out/o"
[tasks.count]
for = "sample"
inputs = "make/o"
command = "true"
"""
    cluster.run("wait", cluster.submit(job))
    cluster.run("collect", first_id, "--results", results)


def test_task_whose_inputs_fit_no_disk_fails_alone(start_cluster):
    cluster = start_cluster(3, scheduler_arguments=SHORT_LEASE, worker_arguments=("--disk-limit", "50MB"))
    tasks = [make_task(f"part{index}", 15) for index in range(4)]
    tasks += [make_task("gather", 0, [f"part{index}/o" for index in range(4)])]
    tasks += [make_task("report", optional_inputs=["gather/o"])]
    job_id = cluster.submit(tasks)
    assert "task gather failed: it does not fit" in cluster.run("wait", job_id, exit_code=1).stderr
    assert cluster.get_tasks(job_id)["report"]["state"] == "finished"


def test_rerun_takes_the_space_of_the_outputs_that_it_replaces(start_cluster):
    cluster = start_cluster(1, scheduler_arguments=SHORT_LEASE, worker_arguments=("--disk-limit", "40MB"))
    (worker,) = cluster.workers.values()
    gate = cluster.directory / "gate"
    command = f"head -c {15 * MEGABYTE} /dev/zero > out/a; head -c {14 * MEGABYTE} /dev/zero > out/b; touch out/flag"
    job_id = cluster.submit(
        [
            {"name": "split", "outputs": ["a", "b", "flag"], "disk": "30MB", "command": command},
            make_task("slow", 0, ["split/flag"], make_wait_command(gate)),
            make_task("join", 0, ["split/a", "split/b", "slow/o"]),
        ]
    )
    cluster.wait_for_task(job_id, "slow", "running")
    [replica] = worker.list_replicas(14 * MEGABYTE)
    replica.unlink()
    gate.touch()
    cluster.run("wait", job_id)
    assert cluster.get_status(job_id)["rerun_count"] == 1


def test_eviction_takes_a_cache_copy_before_a_held_output(start_cluster, results):
    cluster = start_cluster(0, scheduler_arguments=("--replication", "none"))
    for name, disk_limit in [("a", "55MB"), ("b", "100MB"), ("c", "100MB")]:
        cluster.start_worker("--disk-limit", disk_limit, "--resource", f"{name}=1", name=name, cpus=1)
    align = make_task("align", 40, resources={"b": 1})
    call = make_task("call", 0, ["align/o"], "exit 1", resources={"b": 1}, results=["o"], retries=0)
    held_job = cluster.write_job([{"hold_on_failure": "1h"}, align, call])
    cluster.run("run", held_job, "--results", results, exit_code=1)
    gate = cluster.directory / "gate"
    job_id = cluster.submit(
        [
            make_task("reference", 30, resources={"a": 1}),
            make_task("reader", 0, ["reference/o"], resources={"b": 1}),
            make_task("moved", 31, resources={"c": 1}),
            make_task("delay", 0, ["reader/o"], make_wait_command(gate), resources={"a": 1}),
            make_task("last", 0, ["reference/o", "moved/o", "delay/o"]),
        ]
    )
    cluster.wait_for_task(job_id, "delay", "running")
    cluster.wait_for_task(job_id, "moved", "finished")
    cluster.run("worker", "drain", "c", "--wait")
    assert cluster.get_status(1)["bytes_stored"] == 40 * MEGABYTE
    for cancelled_id in (1, job_id):
        cluster.run("cancel", cancelled_id)


def test_disk_need_of_a_task_survives_a_scheduler_restart(start_cluster):
    cluster = start_cluster(1, scheduler_arguments=SHORT_LEASE, worker_arguments=("--disk-limit", "100MB"))
    first_id = cluster.submit([make_task("make", 60), make_task("count", 0, ["make/o"], resources={"gpu": 1})])
    cluster.wait_for_task(first_id, "make", "finished")
    command = f"head -c {50 * MEGABYTE} /dev/zero > out/o"
    second_id = cluster.submit([{"name": "large", "outputs": ["o"], "command": command}])

    def wait_for_space_note():
        """Returns the attempt count."""
        wait_until(lambda: any("disk space" in note for note in cluster.get_status(second_id).get("notes", [])))
        return cluster.get_status(second_id)["attempt_count"]

    attempt_count = wait_for_space_note()
    cluster.kill_scheduler()
    cluster.start_scheduler()
    assert wait_for_space_note() == attempt_count
    cluster.run("cancel", first_id)
    cluster.run("wait", second_id)
