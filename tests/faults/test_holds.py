"""Faults around the takeover of a held job, judged by the history checker."""

import copy
from concurrent.futures import ThreadPoolExecutor

import pytest
from check_history import check_history
from check_hold import check_takeover
from fault_cluster import pin_task
from harness import wait_until
from history import Replica
from workload import Workload

SIZE_BYTES = 200_000


@pytest.fixture
def held_workload(cluster):
    """Each worker holds one output of a nondeterministic task. `split` has another output, which `count` has read."""
    for shape, name in enumerate(("first", "second")):
        cluster.add_worker(name, shape=shape)
    workload = Workload("job", is_resumable=True)
    workload.hold_seconds = 3600
    left, right = workload.add_task("split", (), {"left": SIZE_BYTES, "right": 1000}, is_random=True, **pin_task(0))
    count = workload.add_task("count", [right], **pin_task(1))
    align = workload.add_task("align", (), {"x": 2 * SIZE_BYTES}, is_random=True, **pin_task(1))
    workload.add_task("mark", [left], failure_count=9, retries=0, is_result=True, **pin_task(0))
    workload.add_task("call", ["mark/x", *count, *align], is_result=True, **pin_task(1))
    cluster.resume_workload(workload, "held")
    workload.edit_command(workload.tasks[3], failure_count=0)
    return workload


def list_resumed_tasks(cluster):
    return sorted(attempt.task for attempt in cluster.load_history().jobs["job.1"].list_attempts())


def test_takeover_after_a_restart_runs_only_the_unfinished_tasks(cluster, held_workload):
    cluster.kill_scheduler()
    cluster.start_scheduler()
    cluster.wait_for_workers(["first", "second"])
    cluster.resume_workload(held_workload)
    assert list_resumed_tasks(cluster) == ["call", "mark"]
    cluster.check_promises()


def test_rerun_of_a_lost_output_rolls_back_the_adopted_tasks(cluster, held_workload):
    cluster.kill_worker("first")
    cluster.wait_for_workers(["first"], "lost")
    cluster.add_worker("replacement", shape=0)
    cluster.resume_workload(held_workload)
    assert list_resumed_tasks(cluster) == ["call", "count", "mark", "split"]
    cluster.check_promises()


def test_holder_that_misses_the_takeover_renames_its_replicas_later(cluster, held_workload):
    cluster.kill_worker("second")
    cluster.wait_for_workers(["second"], "lost")
    path = held_workload.write_job(cluster.directory)
    job_id = int(
        cluster.run("submit", path, "--results", cluster.get_results_directory(held_workload), "--resume").stdout
    )
    cluster.wait_for_task(job_id, "mark", "finished")
    cluster.kill_scheduler()
    cluster.start_scheduler()
    cluster.add_worker("second", shape=1)
    cluster.run("wait", job_id)
    assert len(cluster.list_attempts("align")) == 1
    wait_until(lambda: not cluster.workers["second"].list_job_entries(), "jobs/ is empty")


@pytest.mark.parametrize(("new_rerun", "expected_tasks"), [("equivalent", ["call"]), ("consistent", ["align", "call"])])
def test_takeover_adopts_the_consumer_of_a_recomputed_result_only_if_equivalent(
    cluster, gate, new_rerun, expected_tasks
):
    """The results directory keeps attempt 1 of `split`, and the held job has attempt 2."""
    cluster.add_worker("first")
    workload = Workload("job", is_resumable=True)
    workload.hold_seconds = 3600
    split = workload.add_task("split", is_random=True, rerun="equivalent", is_result=True)
    align = workload.add_task("align", split, gate=gate)
    workload.add_task("call", align, failure_count=9, retries=0, is_result=True)
    with ThreadPoolExecutor(1) as pool:
        first_run = pool.submit(cluster.resume_workload, workload, "held")
        cluster.wait_for_start("align")
        wait_until(lambda: cluster.get_status(1)["delivered_result_count"] == 1, "split/x is delivered")
        cluster.kill_worker("first")
        cluster.add_worker("replacement")
        cluster.wait_for_start("align", 2)
        gate.touch()
        first_run.result()
    workload.edit_command(workload.tasks[2], failure_count=0)
    workload.tasks[0]["rerun"] = new_rerun
    cluster.resume_workload(workload)
    assert list_resumed_tasks(cluster) == expected_tasks
    if new_rerun == "equivalent":  # The checker does not model a change of `rerun`.
        cluster.check_promises()


def test_checker_accepts_the_rerun_of_an_adopted_task_only_after_a_loss(cluster, gate):
    for shape, name in enumerate(("first", "second")):
        cluster.add_worker(name, shape=shape)
    workload = Workload("job", is_resumable=True)
    workload.hold_seconds = 3600
    align = workload.add_task("align", (), {"x": SIZE_BYTES}, **pin_task(1))
    mark = workload.add_task("mark", align, failure_count=9, retries=0, **pin_task(0))
    workload.add_task("call", mark, gate=gate, is_result=True, **pin_task(0))
    cluster.resume_workload(workload, "held")
    workload.edit_command(workload.tasks[1], failure_count=0)
    with ThreadPoolExecutor(1) as pool:
        second_run = pool.submit(cluster.resume_workload, workload)
        cluster.wait_for_start("call")
        wait_until(lambda: not cluster.find_files("second", SIZE_BYTES), "align/x is deleted")
        cluster.kill_worker("first")
        cluster.add_worker("replacement", shape=0)
        gate.touch()
        second_run.result()
    assert "align" in list_resumed_tasks(cluster)
    history = cluster.finish_history()
    assert not check_history(history)
    history.faults.clear()
    assert [violation.kind for violation in check_takeover(history, history.jobs["job.1"])] == ["needless_rerun"]


def test_checker_ignores_a_held_replica_that_returns_after_the_job(cluster, held_workload):
    cluster.kill_worker("first")
    cluster.wait_for_workers(["first"], "lost")
    cluster.add_worker("replacement", shape=0)
    cluster.resume_workload(held_workload)
    history = cluster.finish_history()
    held_job, job = history.jobs.values()

    def list_violations(start):
        replica = Replica("replacement", 1, SIZE_BYTES, "", start, start, last_unsynced=start)
        held_job.replicas["split/left"] = [replica]
        return [violation.message for violation in check_takeover(history, job)]

    assert "split ran, although the held job had its outputs" in list_violations(job.submit_time)
    assert not list_violations(job.end_time + 1)


def test_checker_finds_what_a_hold_must_not_do(cluster, held_workload):
    cluster.resume_workload(held_workload)
    history = cluster.finish_history()
    assert not check_history(history)

    def find_messages(plant_violation):
        changed = copy.deepcopy(history)
        plant_violation(changed, *changed.jobs.values())
        return "\n".join(violation.message for violation in check_history(changed))

    def repeat_held_task(history, held_job, job):
        job.attempts["align"] = held_job.attempts["align"]

    def run_while_held(history, held_job, job):
        held_job.attempts["align"][0].activity_times.append(held_job.outcome["time"] + 10)

    def keep_held_files(history, held_job, job):
        scan = history.scans["first"][-1]
        history.scans["first"] += [scan | {"time": job.end_time + 31, "jobs": {"1": 1}}, scan]

    def hold_without_failure(history, held_job, job):
        held_job.attempts["mark"][0].exit_code = 0

    assert "align ran, although the held job had its outputs" in find_messages(repeat_held_task)
    assert "while its job was held" in find_messages(run_while_held)
    assert "first kept 1 bytes in jobs/1" in find_messages(keep_held_files)
    assert "state=held" in find_messages(hold_without_failure)
