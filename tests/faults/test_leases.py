"""Promise 5: cut links, hung processes, clock jumps and scheduler outages pause work and never duplicate it."""

import fcntl
import os
import signal
import threading
import time
from pathlib import Path

import pytest
from fault_cluster import LEASE_SECONDS, LONG_LEASE_SECONDS, MEGABYTE, pin_task
from harness import wait_until
from history import SCHEDULER


def start_busy_worker(cluster, workload, gate, **keys):
    """Returns the job id once `busy` holds a replica and runs its consumer, and `idle` is active."""
    cluster.add_worker("busy")
    outputs = workload.add_task("producer", outputs={"x": MEGABYTE}, is_random=True)
    workload.add_task("consumer", outputs, is_result=True, uses_put=True, gate=gate, retries=0, **keys)
    job_id = cluster.submit_workload(workload)
    cluster.wait_for_start("consumer")
    cluster.add_worker("idle")
    return job_id


def finish_without_reruns(cluster, workload, gate):
    gate.touch()
    cluster.finish_workload(workload)
    assert cluster.count_attempts() == {"producer": 1, "consumer": 1}
    cluster.check_promises()


@pytest.mark.parametrize("direction", ["both", "inbound", "outbound"])
def test_short_partition_repeats_nothing(cluster, workload, gate, direction):
    start_busy_worker(cluster, workload, gate)
    with cluster.partition_worker("busy", direction):
        gate.touch()
        time.sleep(LEASE_SECONDS / 4)
        cluster.control_links["busy"].cut_connections()  # The put or its acknowledgement is lost.
    finish_without_reruns(cluster, workload, gate)


@pytest.mark.parametrize("fault", ["both", "inbound", "outbound", "hang"])
def test_silent_worker_is_frozen_before_its_task_runs_elsewhere(cluster, workload, gate, fault):
    start_busy_worker(cluster, workload, gate)
    with cluster.hang_process("busy") if fault == "hang" else cluster.partition_worker("busy", fault):
        assert cluster.wait_for_start("consumer", 2).worker == "idle"
        time.sleep(1)
    cluster.wait_for_workers(["busy"])
    wait_until(lambda: not any("/busy/jobs/1/sandbox" in path for path in cluster.list_job_references()))
    gate.touch()
    cluster.finish_workload(workload)
    assert [attempt.exit_code for attempt in cluster.list_attempts("consumer")] == [None, 0]
    cluster.check_promises()


@pytest.mark.parametrize("victims", ["worker", "supervisor", "both"])
def test_tasks_end_with_their_worker(cluster, workload, gate, victims):
    start_busy_worker(cluster, workload, gate, wrapper=["sh", "-c", '"$@"; exit $?', "sh"])
    worker_id = cluster.get_process("busy").pid
    children = Path(f"/proc/{worker_id}/task/{worker_id}/children").read_text().split()
    [supervisor_id] = [
        int(child) for child in children if b"--advertise" in Path(f"/proc/{child}/cmdline").read_bytes()
    ]
    process_ids = {"worker": [worker_id], "supervisor": [supervisor_id], "both": [supervisor_id, worker_id]}[victims]
    cluster.begin_fault("kill", "busy")
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for process_id in process_ids:
            os.kill(process_id, signal_number)
    try:
        cluster.wait_for_start("consumer", 2)
        time.sleep(1)
    finally:
        gate.touch()
    cluster.finish_workload(workload)
    cluster.check_promises()


@pytest.mark.parametrize("fault", ["kill", "hang"])
def test_scheduler_outage_of_several_leases_freezes_tasks_without_timeouts(cluster, workload, gate, fault):
    outage_seconds = 7 * LEASE_SECONDS
    start_busy_worker(cluster, workload, gate, timeout=outage_seconds - 1)
    if fault == "hang":
        with cluster.hang_process(SCHEDULER):
            time.sleep(outage_seconds)
    else:
        cluster.kill_scheduler()
        time.sleep(outage_seconds)
        cluster.start_scheduler()
    finish_without_reruns(cluster, workload, gate)
    times = cluster.list_attempts("consumer")[0].activity_times
    assert max(later - earlier for earlier, later in zip(times, times[1:], strict=False)) > 5 * LEASE_SECONDS


def test_lease_does_not_lapse_during_a_restore_that_outlasts_it(cluster, workload, gate):
    start_busy_worker(cluster, workload, gate)
    [graph_path] = (cluster.state_directory / "graphs").iterdir()
    cluster.kill_scheduler()
    with graph_path.open() as graph:
        # The scheduler's open(2) blocks until this file is closed. Its notification is a signal that Python ignores.
        fcntl.fcntl(graph, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(graph, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        threading.Timer(3 * LEASE_SECONDS, graph.close).start()
        cluster.start_scheduler()
        assert graph.closed
    finish_without_reruns(cluster, workload, gate)
    times = cluster.list_attempts("consumer")[0].activity_times
    assert max(later - earlier for earlier, later in zip(times, times[1:], strict=False)) < LEASE_SECONDS


def begin_outage_of_two_leases(cluster):
    """Kills the scheduler. `busy` does not reach the next one until its link is released."""
    cluster.kill_scheduler()
    cluster.control_links["busy"].is_refusing = True
    time.sleep(2 * LEASE_SECONDS)


def test_absent_worker_gets_the_whole_loss_timeout_after_a_scheduler_restart(cluster, workload, gate):
    start_busy_worker(cluster, workload, gate)
    begin_outage_of_two_leases(cluster)
    restart_time = time.time()
    cluster.start_scheduler()
    cluster.wait_for_start("consumer", 2)
    for task in ("producer", "consumer"):
        assert cluster.list_attempts(task)[1].start >= restart_time + 1.2 * LEASE_SECONDS


def test_late_worker_keeps_its_work_after_a_scheduler_restart(cluster, workload, gate):
    start_busy_worker(cluster, workload, gate)
    begin_outage_of_two_leases(cluster)
    cluster.start_scheduler(f"--lease={LONG_LEASE_SECONDS}s")
    time.sleep(LONG_LEASE_SECONDS / 3)
    cluster.control_links["busy"].release()
    finish_without_reruns(cluster, workload, gate)


def test_only_worker_is_lost_only_once_another_is_heard(cluster, workload, gate):
    cluster.add_worker("only")
    workload.add_task("task", is_result=True, gate=gate, retries=0)
    cluster.submit_workload(workload)
    cluster.wait_for_start("task")
    with cluster.partition_worker("only"):
        time.sleep(3 * LEASE_SECONDS)
        assert cluster.get_json("workers")[0]["state"] != "lost"
        cluster.add_worker("other")
        cluster.wait_for_workers(["only"], "lost")
        assert cluster.wait_for_start("task", 2).worker == "other"
    cluster.wait_for_workers(["only"])
    gate.touch()
    cluster.finish_workload(workload)
    cluster.check_promises()


def test_returning_replica_is_adopted(cluster, workload):
    cluster.add_worker("holder")
    cluster.add_worker("bystander", shape=2)
    outputs = workload.add_task("producer", outputs={"x": MEGABYTE}, **pin_task(0))
    workload.add_task("consumer", outputs, is_result=True, **pin_task(1))
    cluster.wait_for_task(cluster.submit_workload(workload), "producer", "finished")
    cluster.kill_worker("holder")
    cluster.wait_for_workers(["holder"], "lost")
    cluster.add_worker("holder", shape=1)  # No worker fits the producer now.
    cluster.finish_workload(workload)
    cluster.check_promises()


@pytest.mark.parametrize("offsets", [(10**7, 0), (0, 10**7)], ids=["backward", "forward"])
def test_jump_of_the_schedulers_clock_repeats_nothing(stopped_cluster, workload, gate, require_namespaces, offsets):
    cluster = stopped_cluster

    def set_clock_offset(name, seconds):
        cluster.launchers[name] = ["unshare", "--time", f"--boottime={seconds}", f"--monotonic={seconds}"]

    set_clock_offset("busy", 10**6)
    set_clock_offset(SCHEDULER, offsets[0])
    cluster.start_scheduler(f"--lease={LEASE_SECONDS}s")
    start_busy_worker(cluster, workload, gate)
    cluster.kill_scheduler()
    set_clock_offset(SCHEDULER, offsets[1])
    cluster.start_scheduler()
    time.sleep(2 * LEASE_SECONDS)
    finish_without_reruns(cluster, workload, gate)
