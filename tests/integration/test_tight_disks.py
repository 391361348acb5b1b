"""Mirror copies are protected like the outputs that they replace, and a lack of space stops only what it must."""

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, wait_until

MIB = 1 << 20
SHORT_LEASE = ("--lease", "3s")
SMALL_DISK = ("--disk-limit", "40MiB")


def make_task(name, size_mib, *inputs, **keys):
    command = f"head -c {size_mib}M /dev/urandom > out/x"
    hint = f"{size_mib + 1}MiB"
    return {"name": name, "inputs": list(inputs), "outputs": ["x"], "disk": hint, "command": command, **keys}


# `expand` fits only once the output of `acquire` is in a store.
SPILLING_TASKS = [
    make_task("acquire", 20, rerun="never"),
    make_task("reduce", 1, "acquire/x"),
    make_task("expand", 25, "reduce/x"),
]


def test_signaled_worker_keeps_its_protecting_copy(start_cluster):
    cluster = start_cluster(2, cpus=1, scheduler_arguments=SHORT_LEASE, worker_arguments=SMALL_DISK)
    job_id = cluster.submit([make_task("acquire", 1, rerun="never"), make_task("report", 0, "acquire/x", cpus=2)])
    cluster.wait_for_task(job_id, "acquire", "finished")
    first, second = cluster.workers.values()
    first.process.terminate()
    assert first.process.wait(TIMEOUT_SECONDS) == 0
    assert first.list_replicas(MIB)
    second.kill()
    cluster.start_worker(*SMALL_DISK, name=first.name, cpus=2)
    cluster.run("wait", job_id)


def test_drain_verifies_the_remaining_copy_of_an_input_file(start_cluster):
    cluster = start_cluster(2, cpus=1, scheduler_arguments=SHORT_LEASE, worker_arguments=SMALL_DISK)
    (cluster.directory / "data").write_bytes(bytes(MIB))
    job_id = cluster.submit([{"files": {"data": "data"}}, make_task("report", 0, "files/data", cpus=2)])
    first, second = cluster.workers.values()
    (path,) = second.list_replicas(MIB)
    path.chmod(0o600)
    with path.open("r+b") as replica:
        replica.write(b"damaged")
    cluster.run("worker", "drain", first.name, "--wait")
    cluster.start_worker(*SMALL_DISK, cpus=2)
    cluster.run("wait", job_id)


def test_retry_delay_of_a_job_without_files_blocks_no_other_job(start_cluster):
    cluster = start_cluster(2, cpus=1, scheduler_arguments=SHORT_LEASE, worker_arguments=SMALL_DISK)
    delayed_id = cluster.submit([{"name": "download", "retry_delay": "1h", "command": "false"}])
    wait_until(lambda: "attempt_failed" in {event["kind"] for event in cluster.get_json("events", delayed_id)})
    cluster.run("wait", cluster.submit([{"store": cluster.directory.as_uri()}, *SPILLING_TASKS]))
    cluster.run("cancel", delayed_id)


def test_draining_worker_runs_the_task_that_only_it_can_run(start_cluster):
    cluster = start_cluster(0, scheduler_arguments=SHORT_LEASE)
    worker = cluster.start_worker(*SMALL_DISK, cpus=2)
    tasks = [make_task("align", 8), make_task("gate", 0, resources={"small": 1})]
    job_id = cluster.submit([*tasks, make_task("call", 0, "align/x", "gate/x", cpus=2)])
    cluster.wait_for_task(job_id, "align", "finished")
    cluster.run("worker", "drain", worker.name)
    cluster.start_worker("--disk-limit", "4MiB", "--resource", "small=1", cpus=1)
    cluster.run("wait", job_id)
    assert worker.process.wait(TIMEOUT_SECONDS) == 0


def test_input_file_that_exceeds_every_disk_fails_only_its_consumer(start_cluster, tmp_path):
    cluster = start_cluster(3, cpus=1, scheduler_arguments=SHORT_LEASE, worker_arguments=("--disk-limit", "8MiB"))
    (tmp_path / "large").write_bytes(bytes(9 * MIB))
    (tmp_path / "small").write_bytes(b"y")
    header = {"files": {name: str(tmp_path / name) for name in ("large", "small")}}
    tasks = [make_task("oversized", 0, "files/large"), make_task("independent", 0, "files/small", results=["x"])]
    process = cluster.run("run", cluster.write_job([header, *tasks]), "--results", tmp_path / "out", exit_code=1)
    assert "cannot upload files/large: it has 9.0 MiB" in process.stdout + process.stderr
    assert (tmp_path / "out" / "independent" / "x").exists()


@pytest.mark.parametrize("is_directory", [True, False])
def test_tasks_that_run_ahead_leave_space_for_the_copy_of_a_later_output(start_cluster, is_directory):
    """In its serial order, the job needs 22 MiB."""
    cluster = start_cluster(1, scheduler_arguments=SHORT_LEASE, worker_arguments=SMALL_DISK)
    gate = cluster.directory / "gate"
    write = "mkdir out/x; head -c 10M /dev/zero > out/x/data" if is_directory else "head -c 10M /dev/zero > out/x"
    tasks = [make_task("index", 20 if is_directory else 10, command=f"{make_wait_command(gate)}; {write}")]
    tasks += [make_task("align", 0, "index/x", copy_inputs=not is_directory)]
    for sample in range(8):
        tasks += [make_task(f"trim{sample}", 4), make_task(f"count{sample}", 0, f"trim{sample}/x", "align/x")]
    job_id = cluster.submit(tasks)
    wait_until(lambda: cluster.get_status(job_id)["task_counts"]["finished"] >= 3)
    wait_until(lambda: cluster.get_status(job_id)["task_counts"]["running"] == 1)
    gate.touch()
    cluster.run("wait", job_id)
