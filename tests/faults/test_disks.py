"""Disks that are too small, full, failing or corrupting."""

import contextlib
import shutil
import time

import pytest
from fault_cluster import LEASE_SECONDS, MEGABYTE, pin_task
from harness import wait_until
from history import SCHEDULER
from logged_task import HEADER_BYTES
from workload import generate_workload

SYNC_CALLS = "fsync,fdatasync,syncfs"


def fill_disk(directory):
    with contextlib.suppress(OSError), (directory / "filler").open("wb", buffering=0) as filler:
        while True:
            filler.write(bytes(4096))
    return directory / "filler"


def flip_bit(path):
    with path.open("r+b") as file:
        file.seek(MEGABYTE // 2)
        [value] = file.read(1)
        file.seek(MEGABYTE // 2)
        file.write(bytes([value ^ 1]))


def add_chains(workload, count, size, **keys):
    for index in range(count):
        outputs = workload.add_task(f"producer-{index}", outputs={"x": size}, retries=0)
        workload.add_task(f"consumer-{index}", outputs, is_result=True, retries=0, **keys)


def test_fetch_of_lost_object_frees_the_space_for_its_rebuild(cluster, workload):
    size = 4 * MEGABYTE
    cluster.add_worker("source", shape=1)
    outputs = workload.add_task("b", workload.add_task("a", outputs={"x": size}), {"x": size})
    workload.add_task("c", outputs, is_result=True, **pin_task(0))
    cluster.wait_for_task(cluster.submit_workload(workload), "b", "finished")
    cluster.data_links["source"].to_client.hold_at_bytes = 3.5 * MEGABYTE
    cluster.add_worker("tight", disk_limit=10 * MEGABYTE)
    wait_until(lambda: cluster.find_files("tight", 3 * MEGABYTE), "the download is nearly complete")
    cluster.kill_worker("source")
    cluster.finish_workload(workload)
    assert cluster.count_attempts() == {"a": 2, "b": 2, "c": 1}
    cluster.check_promises()


def test_pressure_on_both_holders_keeps_one_copy(cluster, workload, gate):
    size = 4 * MEGABYTE
    outputs = workload.add_task("producer", outputs={"x": size}, **pin_task(0))
    signal = workload.add_task("reader", outputs, gate=gate, **pin_task(1))
    for shape in range(2):
        cluster.add_worker(f"holder-{shape}", shape=shape, disk_limit=10 * MEGABYTE)
        sizes = {"x": 1000, "unread": 7 * MEGABYTE}
        outputs = [*outputs, workload.add_task(f"filler-{shape}", signal, sizes, disk="7.1MB", **pin_task(shape))[0]]
    workload.add_task("last", outputs, is_result=True)
    job_id = cluster.submit_workload(workload)
    cluster.wait_for_start("reader")
    assert len(cluster.list_holders(size)) == 2
    for link in cluster.control_links.values():
        link.to_client.is_held = True
    gate.touch()
    time.sleep(LEASE_SECONDS / 4)
    for link in cluster.control_links.values():
        link.release()
    assert cluster.finish_workload(workload)["rerun_count"] == 0, cluster.get_json("events", job_id)
    cluster.check_promises()


def test_producers_wait_for_slow_consumers(cluster, workload):
    for index in range(2):
        cluster.add_worker(f"worker-{index}", shape=3, disk_limit=10 * MEGABYTE)
    add_chains(workload, 100, 2 * MEGABYTE, seconds=0.2)
    cluster.submit_workload(workload)
    assert cluster.finish_workload(workload)["rerun_count"] == 0
    cluster.check_promises()


@pytest.mark.parametrize("has_hint", [False, True])
@pytest.mark.parametrize("is_input_large", [False, True])
def test_task_that_needs_nearly_a_whole_disk_runs_after_sole_copies_have_moved(
    cluster, workload, is_input_large, has_hint
):
    outputs = []
    for shape in range(3):
        cluster.add_worker(f"worker-{shape}", shape=shape, disk_limit=10 * MEGABYTE)
        outputs += workload.add_task(f"producer-{shape}", outputs={"x": MEGABYTE, "signal": 1000}, **pin_task(shape))
    inputs = outputs[1::2]
    if is_input_large:
        inputs = workload.add_task("source", inputs, {"x": 5 * MEGABYTE}, disk="5.1MB")
    sizes = {"signal": 1000, "x": int((4.5 if is_input_large else 9.5) * MEGABYTE)}
    hint = {"disk": sum(sizes.values()) + HEADER_BYTES} if has_hint else {}
    signal, _ = workload.add_task("large", inputs, sizes, retries=0, **hint)
    workload.add_task("last", [*outputs[::2], signal], is_result=True)
    cluster.submit_workload(workload)
    assert cluster.finish_workload(workload)["rerun_count"] == 0
    assert set(cluster.count_attempts().values()) == {1}
    cluster.check_promises()


def test_job_that_cannot_fit_fails_with_the_numbers(cluster, workload):
    outputs = []
    for index in range(3):
        cluster.add_worker(f"worker-{index}", disk_limit=10 * MEGABYTE)
        outputs += workload.add_task(f"producer-{index}", outputs={"x": 4 * MEGABYTE})
    workload.add_task("consumer", outputs)
    cluster.submit_workload(workload)
    [error] = cluster.finish_workload(workload, "failed")["errors"]
    assert "consumer" in error and "9.5 MiB" in error
    cluster.check_promises("unexpected_end")


@pytest.mark.parametrize("has_other_worker", [False, True])
def test_full_worker_disk_delays_work_and_uses_no_retry(cluster, workload, mounts, has_other_worker):
    disk = mounts.mount_disk(cluster.directory / "full", 30 * MEGABYTE)
    cluster.launchers["full"] = mounts.launcher
    cluster.add_worker("full", shape=1).directory = disk
    if has_other_worker:
        cluster.add_worker("other")
    add_chains(workload, 30, MEGABYTE, seconds=0.1)
    cluster.submit_workload(workload)
    wait_until(lambda: len(cluster.count_attempts()) > 8)
    cluster.begin_fault("disk", "full")
    filler = disk / "filler"
    deadline = time.monotonic() + 2 * LEASE_SECONDS
    while time.monotonic() < deadline:  # Takes the space that the worker frees, as another program would.
        with contextlib.suppress(OSError), filler.open("ab", buffering=0) as file:
            file.write(bytes(30 * MEGABYTE))
        time.sleep(0.05)
    filler.unlink()
    cluster.end_fault("full")
    cluster.finish_workload(workload)
    cluster.check_promises()


@pytest.mark.parametrize(
    "injection",
    [[SYNC_CALLS], [SYNC_CALLS, "delay_enter=1000s"], ["pread64,pwrite64"], ["rename,renameat,renameat2,link,linkat"]],
    ids=["sync", "hung-sync", "read-write", "rename"],
)
def test_failing_worker_disk_costs_only_time(cluster, workload, inject_errors, injection):
    failing = cluster.add_worker("failing", shape=1)
    cluster.add_worker("healthy", shape=1)
    add_chains(workload, 30, MEGABYTE, seconds=0.1)
    cluster.submit_workload(workload)
    wait_until(lambda: len(cluster.count_attempts()) > 8)
    cluster.begin_fault("disk", "failing")
    tracer = inject_errors(failing.process.pid, *injection)
    cluster.finish_workload(workload)
    tracer.terminate()
    if failing.process.poll() is None:
        cluster.end_fault("failing")
    cluster.check_promises()


@pytest.mark.parametrize("fault", ["full", "failing"])
def test_scheduler_stops_on_a_disk_error_and_continues_after_it(stopped_cluster, mounts, inject_errors, fault):
    cluster = stopped_cluster
    disk = mounts.mount_disk(cluster.state_directory, 8 * MEGABYTE)
    cluster.launchers[SCHEDULER] = [*mounts.launcher, "env", "LSAN_OPTIONS=detect_leaks=0"]  # It fails under ptrace.
    cluster.start_scheduler(f"--lease={LEASE_SECONDS}s", "--snapshot-interval=1KB")
    for index in range(2):
        cluster.add_worker(f"worker-{index}", shape=1)
    workload = generate_workload("job", seed=1, group_count=8, max_bytes=100_000, max_seconds=0.3)
    cluster.submit_workload(workload)
    wait_until(lambda: len(cluster.count_attempts()) > 8)
    if fault == "full":
        fill_disk(disk)
    else:
        inject_errors(cluster.scheduler.pid, SYNC_CALLS)
    cluster.begin_fault("disk", SCHEDULER)
    assert cluster.wait_for_exit(SCHEDULER) == 1
    assert ("No space left" if fault == "full" else "Input/output error") in cluster.read_log(SCHEDULER)
    (disk / "filler").unlink(missing_ok=True)
    cluster.start_scheduler()
    cluster.finish_workload(workload)
    cluster.check_promises()


@pytest.mark.parametrize("reader", ["local", "remote", "collector"])
@pytest.mark.parametrize("name", ["x", "x.d"])
def test_flipped_bit_in_only_replica_reruns_the_producer(cluster, workload, gate, reader, name):
    cluster.add_worker("holder")
    outputs = workload.add_task("producer", outputs={name: MEGABYTE}, is_result=reader == "collector")
    if reader != "collector":
        signal = workload.add_task("delay", gate=gate, **pin_task(1))
        workload.add_task("consumer", outputs + signal, is_result=True, retries=0, **pin_task(reader == "remote"))
    cluster.wait_for_task(cluster.submit_workload(workload), "producer", "finished")
    cluster.begin_fault("disk", "holder")
    flip_bit(*cluster.find_files("holder", MEGABYTE))
    cluster.end_fault("holder")
    gate.touch()
    cluster.add_worker("other", shape=1)
    cluster.finish_workload(workload)
    assert cluster.count_attempts()["producer"] == 2
    cluster.check_promises()


def test_flipped_bit_in_one_of_two_replicas_reruns_nothing(cluster, workload):
    cluster.add_worker("first")
    cluster.add_worker("second", shape=1)
    signal = workload.add_task("delay", **pin_task(2))
    workload.add_task("consumer", [workload.add_file("x", MEGABYTE), *signal], is_result=True, **pin_task(0))
    cluster.submit_workload(workload)
    flip_bit(*cluster.find_files("first", MEGABYTE))
    cluster.add_worker("third", shape=2)
    cluster.finish_workload(workload)
    cluster.check_promises()


@pytest.mark.parametrize("removed", ["jobs/1", "jobs", ""], ids=["job", "jobs", "directory"])
def test_files_removed_under_an_idle_worker_cost_only_time(cluster, workload, removed):
    victim = cluster.add_worker("victim", shape=1)
    signal = workload.add_task("delay", **pin_task(2))
    for index in range(10):
        outputs = workload.add_task(f"producer-{index}", outputs={"x": MEGABYTE}, is_random=True, retries=0)
        workload.add_task(f"consumer-{index}", outputs + signal, is_result=True, retries=0)
    job_id = cluster.submit_workload(workload)
    wait_until(lambda: cluster.get_status(job_id)["task_counts"]["finished"] == 10)
    cluster.begin_fault("disk", "victim")
    shutil.rmtree(victim.directory / removed, ignore_errors=True)
    cluster.add_worker("other", shape=2)
    cluster.finish_workload(workload)
    if victim.process.poll() is None:
        cluster.end_fault("victim")
    cluster.check_promises()


def test_worker_that_returns_with_an_old_disk_serves_no_superseded_bytes(cluster, workload, tmp_path):
    worker = cluster.add_worker("worker")
    outputs = workload.add_task("producer", outputs={"x": MEGABYTE}, is_random=True)
    workload.add_task("consumer", outputs, is_result=True, **pin_task(1))
    job_id = cluster.submit_workload(workload)
    cluster.wait_for_task(job_id, "producer", "finished")
    cluster.kill_worker("worker")
    shutil.copytree(worker.directory / "jobs", tmp_path / "old")
    for replica in cluster.find_files("worker", MEGABYTE):
        replica.unlink()
    cluster.add_worker("worker")
    cluster.wait_for_start("producer", 2)
    cluster.wait_for_task(job_id, "producer", "finished")
    cluster.kill_worker("worker")
    shutil.rmtree(worker.directory / "jobs")
    (tmp_path / "old").rename(worker.directory / "jobs")
    cluster.add_worker("worker", shape=1)
    cluster.finish_workload(workload)
    assert cluster.read_result(workload, "consumer/x")["versions"] == {"producer": 3}
    cluster.check_promises()
