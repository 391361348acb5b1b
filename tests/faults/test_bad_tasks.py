"""Tasks that damage their inputs, their outputs or their workers, and workers that fail or delay every task."""

import pytest
from fault_cluster import MEGABYTE, pin_task
from harness import make_wait_command, wait_until


@pytest.mark.parametrize(
    "command",
    [
        "chmod u+w in/producer/x; dd if=/dev/zero of=in/producer/x bs=1000 count=1 conv=notrunc",
        "chmod u+w in/producer/x; truncate --size 0 in/producer/x",
        "mv in/producer/x out/x; chmod u+w out/x; echo >> out/x",
        "chmod 0 in/producer/x; rm -r in",
        "echo > in/producer/x.d/first",
    ],
    ids=["overwrite", "truncate", "append", "remove", "directory"],
)
@pytest.mark.scheduler_arguments("--protect=none")
def test_task_that_changes_its_input_affects_no_other(cluster, workload, gate, command):
    cluster.add_worker("worker", shape=1)
    outputs = workload.add_task("producer", outputs={"x": MEGABYTE, "x.d": 1000}, is_random=True, rerun="never")
    workload.add_task("concurrent", outputs, is_result=True, gate=gate, retries=0)
    started = gate.with_suffix(".started")
    command = f"{make_wait_command(started)}; {command}; touch out/x"
    workload.add_task("writer", outputs, command=command, retries=0)
    workload.add_task("later", outputs, is_result=True, retries=0, **pin_task(2))
    job_id = cluster.submit_workload(workload)
    cluster.wait_for_start("concurrent")
    started.touch()
    cluster.wait_for_task(job_id, "writer", "finished")
    gate.touch()
    cluster.add_worker("other", shape=2)
    cluster.finish_workload(workload)
    cluster.check_promises("needless_rerun")  # An attempt that shares the file with the writer starts again.


@pytest.mark.parametrize("prefix", ["", "setsid"])
def test_leftover_writer_cannot_change_an_output(cluster, workload, tmp_path, prefix):
    cluster.add_worker("first")
    cluster.add_worker("second", shape=1)
    writer = "for i in $(seq 500); do echo $i; sleep 0.01; done"
    command = f"{prefix} sh -c '{writer}' >> out/x & sleep 0.3"
    outputs = workload.add_task("producer", command=command, rerun="never", **pin_task(0))
    for shape in range(2):
        command = f"for i in 1 2; do cksum < in/producer/x >> {tmp_path}/checksums; sleep 0.5; done"
        workload.add_task(f"consumer-{shape}", outputs, {}, command=command, retries=0, **pin_task(shape))
    cluster.submit_workload(workload)
    assert cluster.finish_workload(workload)["attempt_count"] == 3
    checksums = (tmp_path / "checksums").read_text().splitlines()
    assert checksums == checksums[:1] * 4
    cluster.check_promises()


@pytest.mark.parametrize("broken_count", [1, 3])
def test_workers_on_which_every_task_fails_do_not_fail_the_job(cluster, workload, broken_count):
    cluster.add_worker("healthy", shape=1)
    for index in range(broken_count):
        cluster.add_worker(f"broken-{index}", shape=3)
    wrapper = ["sh", "-c", 'test "$HANDOFF_WORKER" = healthy && exec "$@"', "sh"]
    for index in range(30):
        outputs = workload.add_task(f"producer-{index}", seconds=0.1, wrapper=wrapper)
        workload.add_task(f"consumer-{index}", outputs, is_result=True, wrapper=wrapper)
    cluster.submit_workload(workload)
    cluster.finish_workload(workload)
    cluster.check_promises()


@pytest.mark.scheduler_arguments("--max-worker-losses=2")
def test_task_that_kills_its_workers_fails_alone(cluster, workload):
    names = [f"worker-{index}" for index in range(4)]
    for name in names:
        cluster.add_worker(name)
        cluster.begin_fault("kill", name)
    workload.add_task("killer", command="kill -KILL $PPID; sleep 600")  # Its parent is the worker of this test.
    for index in range(40):
        workload.add_task(f"bystander-{index}", is_result=True)
    cluster.submit_workload(workload)
    status = cluster.finish_workload(workload, "failed")
    assert (status["task_counts"]["failed"], status["task_counts"]["finished"]) == (1, 40)
    assert "killer" in status["errors"][0]
    assert sum(cluster.get_process(name).poll() is None for name in names) == 2
    cluster.check_promises("unexpected_end")


def test_queued_tasks_leave_a_slow_worker_and_run_once(cluster, workload, gate, tmp_path):
    cluster.add_worker("slow")
    cluster.add_worker("fast")
    log = tmp_path / "starts"
    # The slow worker is fast for 20 tasks, so that more are queued on it, and then takes arbitrarily long.
    is_slow = f"[ $HANDOFF_WORKER = slow ] && [ $(grep -c slow {log}) -gt 20 ]"
    command = f"echo $HANDOFF_TASK_NAME $HANDOFF_WORKER >> {log}; if {is_slow}; then {make_wait_command(gate)}; fi"
    for index in range(400):
        workload.add_task(f"t{index}", outputs={}, command=command)
    job_id = cluster.submit_workload(workload)
    wait_until(lambda: cluster.get_status(job_id)["task_counts"]["finished"] == 399)
    gate.touch()
    cluster.finish_workload(workload)
    assert sorted(line.split()[0] for line in log.read_text().splitlines()) == sorted(f"t{i}" for i in range(400))
    cluster.check_promises()
