"""Jobs and drains do not wait for an event that cannot help them."""

import time

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, wait_until

SHORT_LEASE = ("--lease", "3s")
SMALL_DISK = ("--disk-limit", "32MiB")


def make_task(name, size_kib=0, inputs=(), prefix="true", **keys):
    """The task writes the output `o` and the empty output `flag`."""
    command = f"{prefix}; touch out/flag; head -c {size_kib}K /dev/zero > out/o"
    hint = f"{size_kib + 100}KiB"
    return {"name": name, "inputs": list(inputs), "outputs": ["o", "flag"], "disk": hint, "command": command, **keys}


def make_merge_tasks(cluster, step_count=10):
    """The peak is 4.2 MiB, but the job stores 4 MiB per step for reruns until it spills them."""
    tasks = [{"store": cluster.directory.as_uri()}]
    for index in range(step_count):
        previous_inputs = [f"merge{index - 1}/o"] if index else []
        tasks += [make_task(f"fetch{index}", 4096, previous_inputs, rerun="never")]
        tasks += [make_task(f"merge{index}", 1, [*previous_inputs, f"fetch{index}/o"])]
    return tasks


def list_event_kinds(cluster, job_id):
    return {event["kind"] for event in cluster.get_json("events", job_id)}


def test_paused_drain_does_not_copy_an_object_back_without_end(start_cluster):
    cluster = start_cluster(0, scheduler_arguments=(*SHORT_LEASE, "--protect=none"))
    for name in ("staying", "leaving"):
        cluster.start_worker("--disk-limit", "16MiB", "--resource", f"{name}=1", name=name, cpus=1)
    gate = cluster.directory / "gate"
    command = "head -c 5M /dev/zero > scratch; sleep 0.5; rm scratch; touch out/flag"
    tasks = [make_task("input", 3900, rerun="never")]
    tasks += [{"name": "large", "inputs": ["gate/o"], "outputs": ["flag"], "command": command}]
    tasks += [make_task("gate", 0, ["staying/flag", "leaving/flag"], make_wait_command(gate), resources={"staying": 1})]
    for name in ("staying", "leaving"):
        tasks += [make_task(name, 9216, ["input/o"], resources={name: 1})]
        tasks += [make_task(f"read_{name}", 0, [f"{name}/o", "large/flag", "input/o"])]
    job_id = cluster.submit(tasks)
    cluster.wait_for_task(job_id, "gate", "running")
    cluster.run("worker", "drain", "leaving")
    gate.touch()
    wait_until(lambda: cluster.get_status(job_id)["state"] != "running")
    assert cluster.get_status(job_id)["bytes_transferred"] < 200 << 20
    assert cluster.workers["leaving"].process.wait(TIMEOUT_SECONDS) == 0


def test_job_and_drain_finish_after_the_kill_deadline(start_cluster):
    cluster = start_cluster(3, cpus=1, scheduler_arguments=SHORT_LEASE, worker_arguments=SMALL_DISK)
    gate = cluster.directory / "gate"
    tasks = make_merge_tasks(cluster, 16)
    merge = next(task for task in tasks if task.get("name") == "merge8")
    merge["command"] = f"{make_wait_command(gate)}; {merge['command']}"
    job_id = cluster.submit(tasks)
    cluster.wait_for_task(job_id, "merge8", "running")
    busy_name = cluster.get_tasks(job_id)["merge8"]["worker"]
    worker = next(worker for worker in cluster.workers.values() if worker.name != busy_name)
    cluster.run("worker", "drain", worker.name, "--kill-after", "1ms")
    gate.touch()
    cluster.run("wait", job_id)
    assert worker.process.wait(TIMEOUT_SECONDS) == 0


def test_worker_past_its_kill_deadline_runs_the_task_that_frees_its_files(start_cluster):
    cluster = start_cluster(0, scheduler_arguments=SHORT_LEASE)
    worker = cluster.start_worker(*SMALL_DISK)
    job_id = cluster.submit(
        [
            make_task("large", 8192),
            make_task("read", 0, ["large/o", "gate/flag"], "sleep 1"),
            make_task("gate", resources={"small": 1}),
        ]
    )
    cluster.wait_for_task(job_id, "large", "finished")
    cluster.run("worker", "drain", worker.name, "--kill-after", "1ms")
    cluster.start_worker("--disk-limit", "4MiB", "--resource", "small=1")
    cluster.run("wait", job_id)
    assert cluster.get_status(job_id)["attempt_count"] == 3
    assert worker.process.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.parametrize(("stop", "resource"), [("drain", "gpu"), ("signal", "gpu"), ("signal", "old")])
def test_drain_moves_an_output_although_the_next_task_fits_no_remaining_worker(start_cluster, stop, resource):
    cluster = start_cluster(0)
    worker = cluster.start_worker("--disk-limit", "100MiB", "--resource", "old=1")
    gate = cluster.directory / "gate"
    produce = make_task("produce", 1024, prefix=make_wait_command(gate))
    job_id = cluster.submit([produce, make_task("consume", 0, ["produce/o"], disk="200MiB", resources={resource: 1})])
    cluster.wait_for_task(job_id, "produce", "running")
    cluster.start_worker("--disk-limit", "100MiB")
    if stop == "drain":
        cluster.run("worker", "drain", worker.name)
    else:
        worker.process.terminate()
    cluster.wait_for_workers([worker.name], "draining")
    gate.touch()
    assert worker.process.wait(TIMEOUT_SECONDS) == 0
    cluster.start_worker("--disk-limit", "400MiB", "--resource", f"{resource}=1")
    cluster.run("wait", job_id)
    assert cluster.get_status(job_id)["rerun_count"] == 0


def test_job_spills_while_a_worker_is_absent(start_cluster):
    arguments = (*SHORT_LEASE, "--missing-input-timeout", "1h")
    cluster = start_cluster(3, cpus=1, scheduler_arguments=arguments, worker_arguments=SMALL_DISK)
    process = cluster.workers["worker-2"].process
    process.terminate()
    assert process.wait(TIMEOUT_SECONDS) == 0
    job_id = cluster.submit(make_merge_tasks(cluster))
    cluster.run("wait", job_id)
    assert cluster.get_status(job_id)["bytes_spilled"] > 0


def test_job_spills_beside_an_uncollected_result(start_cluster, results):
    cluster = start_cluster(cpus=1, scheduler_arguments=SHORT_LEASE, worker_arguments=SMALL_DISK)
    other_id = cluster.submit([make_task("report", 700, results=["o"])])
    cluster.wait_for_task(other_id, "report", "finished")
    job_id = cluster.submit(make_merge_tasks(cluster))
    cluster.run("wait", job_id)
    assert cluster.get_status(job_id)["bytes_spilled"] > 0
    cluster.run("collect", other_id, "--results", results)


def test_overlapping_absences_delay_a_stall_for_one_absence_timeout(start_cluster):
    arguments = (*SHORT_LEASE, "--missing-input-timeout", "200ms")  # The absence timeout is 6 s.
    cluster = start_cluster(1, cpus=1, scheduler_arguments=arguments, worker_arguments=SMALL_DISK)
    gate = cluster.directory / "gate"
    tasks = [make_task("first", 7168, prefix=make_wait_command(gate))]
    tasks += [make_task("prepare", 7168, ["first/flag"], disk="26MiB"), make_task("merge", 0, ["first/o", "prepare/o"])]
    job_id = cluster.submit(tasks)

    def replace_worker_and_check_job():
        process = cluster.start_worker("--disk-limit", "1MiB").process
        process.terminate()
        process.wait(TIMEOUT_SECONDS)
        gate.touch()
        time.sleep(3)
        return cluster.get_status(job_id)["state"] != "running"

    cluster.wait_for_task(job_id, "first", "running")
    wait_until(replace_worker_and_check_job, "the job ends")
    cluster.run("wait", job_id)


def test_task_starts_with_less_than_its_hint_beside_a_tiny_result(start_cluster):
    cluster = start_cluster(1, cpus=1, scheduler_arguments=SHORT_LEASE, worker_arguments=SMALL_DISK)
    tasks = [make_task("first", 7168, results=["flag"]), make_task("prepare", 7168, ["first/flag"], disk="26MiB")]
    job_id = cluster.submit([*tasks, make_task("merge", 0, ["first/o", "prepare/o"])])
    cluster.wait_for_task(job_id, "merge", "finished")
