"""Promise 4: no byte of a job stays on a worker once nothing needs it."""

import pytest
from fault_cluster import LEASE_SECONDS, MEGABYTE, pin_task
from harness import make_wait_command, wait_until


def test_cancel_amid_put_and_download_leaves_no_file(cluster, workload, gate):
    cluster.add_worker("source")
    cluster.add_worker("destination", shape=1)
    cluster.add_worker("writer", shape=2)
    cluster.data_links["source"].to_client.hold_at_bytes = 12 * MEGABYTE  # More than a download buffers.
    outputs = workload.add_task("producer", outputs={"x": 20 * MEGABYTE}, **pin_task(0))
    workload.add_task("consumer", outputs, **pin_task(1))
    command = f"(head -c {4 * MEGABYTE} /dev/zero; touch {gate}.put; {make_wait_command(gate)}) | handoff put x -"
    workload.add_task("writer", command=command, **pin_task(2))
    job_id = cluster.submit_workload(workload)
    wait_until(lambda: cluster.find_files("destination", MEGABYTE) and gate.with_suffix(".put").exists())
    cluster.run("cancel", job_id)
    cluster.finish_workload(workload, "cancelled")
    cluster.check_promises("unexpected_end")


@pytest.mark.scheduler_arguments("--digest-interval=1s")
def test_failing_delete_blocks_no_other_and_is_retried(cluster, workload, gate, mounts):
    cluster.launchers["worker"] = mounts.launcher
    cluster.add_worker("worker", disk_limit=6 * MEGABYTE)
    outputs = workload.add_task("t0", outputs={"x": MEGABYTE})
    for index in range(1, 60):
        outputs = workload.add_task(f"t{index}", outputs, {"x": MEGABYTE}, gate=gate)
    cluster.submit_workload(workload)
    cluster.wait_for_start("t1")
    [replica] = cluster.find_files("worker", MEGABYTE)
    mounts.run("mount", "--bind", "/dev/null", replica)  # unlink and rename now fail with EBUSY.
    cluster.begin_fault("disk", "worker")
    gate.touch()
    cluster.finish_workload(workload)
    wait_until(lambda: cluster.find_files("worker", 0) == [replica], "only the busy file remains")
    mounts.run("umount", replica)
    cluster.end_fault("worker")
    cluster.check_promises()


def test_restarted_worker_deletes_old_files_before_it_runs_a_task(cluster, workload, gate, tmp_path):
    worker = cluster.add_worker("old")
    workload.add_task("consumer", workload.add_task("producer", outputs={"x": MEGABYTE}), gate=gate)
    cluster.submit_workload(workload)
    cluster.wait_for_start("consumer")
    cluster.kill_worker("old")
    gate.touch()
    cluster.add_worker("new", shape=1)
    cluster.finish_workload(workload)
    assert cluster.find_files("old", MEGABYTE)
    job_id = cluster.submit([{"name": "list", "command": f"ls {worker.directory}/jobs > {tmp_path}/ls", **pin_task(0)}])
    cluster.add_worker("old")
    cluster.run("wait", job_id)
    assert (tmp_path / "ls").read_text().split() == [str(job_id)]
    cluster.check_promises()


def test_relayed_copies_go_after_the_last_consumer(cluster, workload, gate):
    size = 8 * MEGABYTE
    cluster.add_worker("source")
    outputs = workload.add_task("producer", outputs={"x": size}, **pin_task(0))
    for shape in range(1, 5):
        cluster.add_worker(f"relay-{shape}", shape=shape)
        workload.add_task(f"consumer-{shape}", outputs, {}, gate=gate, **pin_task(shape))
    workload.add_task("blocked", **pin_task(5))
    cluster.submit_workload(workload)
    for shape in range(1, 5):
        cluster.wait_for_start(f"consumer-{shape}")
    cluster.kill_worker("source")
    assert len(cluster.list_holders(size)) == 4
    gate.touch()
    wait_until(lambda: not cluster.list_holders(size), "every copy is deleted while the job runs", 30)
    cluster.add_worker("last", shape=5)
    cluster.finish_workload(workload)
    cluster.check_promises()


def test_arrival_report_that_crosses_a_delete_lists_no_replica(stopped_cluster, workload):
    cluster = stopped_cluster
    cluster.start_scheduler(f"--lease={20 * LEASE_SECONDS}s")  # The delayed report must stay in its session.
    cluster.add_worker("source")
    workload.add_task("producer", outputs={"x": 4 * MEGABYTE}, is_result=True, **pin_task(0))
    workload.add_task("blocked", **pin_task(2))
    job_id = cluster.submit_workload(workload)
    cluster.wait_for_task(job_id, "producer", "finished")
    cluster.data_links["source"].to_client.hold_at_bytes = MEGABYTE
    cluster.add_worker("second", shape=1)  # A result that waits for a collector gets a second copy.
    wait_until(lambda: cluster.find_files("second", 1), "the second copy starts")
    cluster.control_links["second"].hold()
    cluster.data_links["source"].release()
    wait_until(lambda: cluster.find_files("second", 4 * MEGABYTE), "the second copy is complete")
    cluster.start_collector(workload)
    wait_until(lambda: not cluster.find_files("source", MEGABYTE), "the delivered result is deleted")
    cluster.control_links["second"].release()
    wait_until(lambda: not cluster.list_holders(MEGABYTE), "the second copy is deleted")
    [listed] = cluster.get_json("objects", job_id, "--prefix", "producer")
    assert (listed["state"], listed["holders"]) == ("deleted", [])
    cluster.add_worker("last", shape=2)
    cluster.finish_workload(workload)
    cluster.check_promises()


@pytest.mark.scheduler_arguments("--digest-interval=1s")
def test_digest_comparison_finds_stray_and_missing_files(cluster, workload):
    cluster.add_worker("worker")
    workload.add_task("consumer", workload.add_task("producer", outputs={"x": MEGABYTE}), **pin_task(1))
    job_id = cluster.submit_workload(workload)
    cluster.wait_for_task(job_id, "producer", "finished")
    [replica] = cluster.find_files("worker", MEGABYTE)
    cluster.begin_fault("disk", "worker")
    stray = replica.rename(replica.with_name("stray"))
    cluster.end_fault("worker")
    wait_until(lambda: not stray.exists(), "the stray file is deleted")
    cluster.wait_for_start("producer", 2)
    wait_until(lambda: cluster.get_json("workers")[0]["orphan_count"] == 1)
    cluster.add_worker("last", shape=1)
    cluster.finish_workload(workload)
    cluster.check_promises()
