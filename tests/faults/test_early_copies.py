"""Outputs that travel to their consumers' workers while they are being synced."""

import time

import pytest
from fault_cluster import MEGABYTE, pin_task
from harness import wait_until

OUTPUT_BYTES = 4 * MEGABYTE
LOCAL_BYTES = MEGABYTE


def start_early_copy(cluster, workload, gate, inject_errors, effect, has_local_output=False):
    """Returns the tracer that applies `effect` to the syncs of worker `source`, once worker `target` has the output."""
    source = cluster.add_worker("source")
    cluster.add_worker("target", shape=1)
    # The larger input makes `target` the consumer's home.
    anchor = workload.add_task("anchor", outputs={"signal": 1000, "x": 2 * OUTPUT_BYTES}, **pin_task(1))
    sizes = {"x": OUTPUT_BYTES, "local": LOCAL_BYTES}
    remote, local = workload.add_task("producer", anchor[:1], sizes, is_random=True, gate=gate, **pin_task(0))
    workload.add_task("consumer", [remote, anchor[1]], is_result=True, **pin_task(1))
    if has_local_output:
        workload.add_task("local-consumer", [local], is_result=True, **pin_task(0))
    cluster.submit_workload(workload)
    cluster.wait_for_start("producer")
    cluster.begin_fault("disk", "source")
    tracer = inject_errors(source.process.pid, "fdatasync", effect)
    gate.touch()
    wait_until(lambda: len(cluster.find_files("target", OUTPUT_BYTES)) == 2, "the early copy arrives")
    return tracer


def test_consumer_of_an_early_copy_waits_for_the_sync(cluster, workload, gate, inject_errors):
    tracer = start_early_copy(cluster, workload, gate, inject_errors, "delay_enter=1000s")
    assert "its outputs are being synced" in cluster.run("explain", 1, "producer").stdout
    assert "is not available" in cluster.run("explain", 1, "consumer").stdout
    assert "consumer" not in cluster.count_attempts()
    tracer.terminate()
    cluster.end_fault("source")
    cluster.finish_workload(workload)
    assert cluster.count_attempts() == {"anchor": 1, "producer": 1, "consumer": 1}
    cluster.check_promises()


@pytest.mark.parametrize("fault", ["sync-error", "power-loss"])
def test_early_copy_is_deleted_if_another_output_is_not_saved(cluster, workload, gate, inject_errors, fault):
    effect = "error=EIO:delay_enter=3s" if fault == "sync-error" else "delay_enter=1000s"
    tracer = start_early_copy(cluster, workload, gate, inject_errors, effect, has_local_output=True)
    if fault == "sync-error":
        cluster.wait_for_start("producer", 2)
        tracer.terminate()
        cluster.end_fault("source")
    else:
        cluster.workers["source"].process.kill()
        tracer.kill()
        cluster.kill_worker("source")
        for path in cluster.find_files("source", LOCAL_BYTES):
            path.write_bytes(bytes(path.stat().st_size))
        cluster.add_worker("source")
    cluster.finish_workload(workload)
    assert cluster.read_result(workload, "consumer/x")["versions"]["producer"] > 1
    assert cluster.count_attempts()["consumer"] == 1
    assert "were dropped before they were synced" in cluster.run("events", 1).stdout
    cluster.check_promises()


def test_worker_with_a_stalled_disk_reports_two_attempts_per_cpu_early(cluster, workload, inject_errors):
    worker = cluster.add_worker("source")
    expected_count = 2 * pin_task(0)["cpus"]
    names = [f"producer-{index}" for index in range(2 * expected_count)]
    for name in names:
        workload.add_task(name, outputs={"x": LOCAL_BYTES}, is_result=True)
    cluster.begin_fault("disk", "source")
    tracer = inject_errors(worker.process.pid, "fdatasync", "delay_enter=1000s")
    cluster.submit_workload(workload)

    def count_early_reports():
        return sum("its outputs are being synced" in cluster.run("explain", 1, name).stdout for name in names)

    wait_until(lambda: count_early_reports() >= expected_count, "the first attempts are reported")
    wait_until(lambda: len(cluster.find_files("source", LOCAL_BYTES)) > expected_count, "a further attempt exits")
    time.sleep(1)  # Twenty times the delay of an early report.
    assert count_early_reports() == expected_count
    tracer.terminate()
    cluster.end_fault("source")
    cluster.finish_workload(workload)
    cluster.check_promises()
