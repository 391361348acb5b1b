"""Shows that the history checker can fail: each test plants one violation in a history that is otherwise clean."""

import math
import os
import random
import subprocess
import sys
from pathlib import Path

import logged_task
import pytest
from history_script import Script, make_outcome
from load import invalidate_results, list_stray_files, read_results, record_outcome, record_submit
from logged_task import make_header, read_object, write_object
from monitor import Scanner
from workload import Workload


@pytest.fixture
def script(tmp_path):
    script = Script(tmp_path)
    assert script.find_violations() == set()
    return script


@pytest.mark.parametrize(
    ("plant_violation", "expected_kind"),
    [
        (lambda script: setattr(script, "outcome", None), "hang"),
        (lambda script: script.outcome.update(state="failed", errors=["replica_count=0"]), "unexpected_end"),
        (lambda script: script.outcome.update(state="cancelled"), "unexpected_end"),
        (lambda script: script.outcome.update(results=[]), "wrong_result"),
        (lambda script: script.result.update(errors=["b/x is corrupt"]), "wrong_result"),
        (lambda script: script.outcome["results"].append({**script.result, "versions": {"a": 2}}), "wrong_result"),
        (lambda script: script.find_record("b", "read").update(errors=["a/x is corrupt"]), "wrong_input"),
        (lambda script: script.find_record("a", "end").update(exit_code=1), "wrong_input"),
        (lambda script: script.find_record("a", "end").update(time=40), "wrong_input"),
        (lambda script: script.add_activity("a", "second_put", 10.5), "second_put"),
        (lambda script: script.add_attempt("c", 1, "w3", start=110, version=1), "duplicate"),
        (lambda script: script.find_record("a", "start").update(job=2), "duplicate"),
        (lambda script: script.add_scan("w1", 231, {"1": 0}), "leak"),
        (lambda script: script.add_activity("c", "tick", 231), "leak"),
        (lambda script: script.add_scan("w1", 301, {"7": 5}), "leak"),
        (lambda script: script.add_scan("w1", 50, {"1": 600, "2": 401}), "disk_limit"),
        (lambda script: script.find_record("c", "start").update(worker="w4"), "incomplete_history"),
        (lambda script: script.outcome.update(stray_files=[".handoff/partial-1/2"]), "wrong_result"),
        (lambda script: script.add_record("early_results", 50, results=[{"errors": ["truncated"]}]), "wrong_result"),
        (lambda script: script.add_replica("a/x", "w1", 11, 111), "late_delete"),
        (
            lambda script: [script.add_record("traffic", i, received_bytes=i * 50_000) for i in (0, 1)],
            "scheduler_traffic",
        ),
    ],
)
def test_reports_planted_violation(script, plant_violation, expected_kind):
    plant_violation(script)
    assert script.find_violations() == {expected_kind}


@pytest.mark.parametrize(
    ("fault", "expected_kinds"),
    [
        ("", {"needless_rerun"}),
        ("kill w2 40 50", set()),
        ("partition w2 40 60", set()),
        ("partition w2 40 44", {"needless_rerun"}),  # Shorter than half a lease.
        ("partition w2 63 90", set()),
        ("partition w2 66 90", {"needless_rerun"}),  # The rerun starts after 0.4 leases of silence.
        ("kill w3 40 50", {"needless_rerun"}),  # Another worker.
        ("kill w2 90 95", {"needless_rerun"}),  # After the rerun.
        ("drain w2 40 50", {"needless_rerun"}),
        ("kill scheduler 40 50", {"duplicate"}),
    ],
)
def test_rerun_needs_a_cause(script, fault, expected_kinds):
    script.add_fault(fault)
    script.add_attempt("b", 2, "w1", start=70, version=1)
    assert script.find_violations() == expected_kinds


def test_lost_output_that_nothing_needs_is_no_cause(script):
    script.add_fault("kill w1 60 65")
    script.add_attempt("a", 2, "w1", start=70)
    assert script.find_violations() == {"needless_rerun"}


@pytest.mark.parametrize(
    ("rerun", "result_version", "late_version", "expected_kinds"),
    [
        ("consistent", 2, 2, set()),
        ("consistent", 1, 2, {"wrong_result"}),
        ("consistent", 2, 1, {"superseded_input"}),
        ("never", 2, 2, {"forbidden_rerun"}),
    ],
)
def test_recursive_rerun_supersedes_old_bytes(script, rerun, result_version, late_version, expected_kinds):
    script.tasks["a"]["rerun"] = rerun
    script.result["versions"]["a"] = result_version
    script.add_fault("kill w2 40 85")
    script.add_attempt("a", 2, "w1", start=60)
    script.add_attempt("b", 2, "w2", start=65, version=2)
    script.add_attempt("b", 3, "w1", start=80, version=late_version)
    assert script.find_violations() == expected_kinds


@pytest.mark.parametrize(
    ("fault_kind", "activity_time", "expected_kinds"),
    [("partition", 69, set()), ("partition", 80, {"overlap"}), ("pause", 80.5, set()), ("pause", 82, {"overlap"})],
)
def test_old_attempt_must_be_frozen(script, fault_kind, activity_time, expected_kinds):
    script.add_fault(f"{fault_kind} w2 30.5 80")
    script.add_attempt("b", 2, "w1", start=70, version=1)
    script.add_activity("b", "tick", activity_time)
    assert script.find_violations() == expected_kinds


def test_destroyed_worker_may_take_its_log_and_keep_its_files(script):
    script.add_fault("destroy w2 40 inf")
    script.remove_records("b")
    script.add_scan("w2", 400, {"1": 10})
    script.add_attempt("a", 2, "w1", start=60)
    assert script.find_violations() == set()


@pytest.mark.parametrize(
    ("faults", "expected_kinds"),
    [
        (["kill w2 40 50"], {"needless_rerun"}),  # w3 has a copy.
        (["kill w2 40 50", "kill w3 45 55"], set()),
        (["kill w2 40 50", "slow w3 45 55"], {"needless_rerun"}),
    ],
)
def test_surviving_copy_makes_a_rerun_needless(script, faults, expected_kinds):
    script.add_replica("b/x", "w3", 35, 101)
    script.add_fault("\n".join(faults))
    script.add_attempt("b", 2, "w1", start=70, version=1)
    assert script.find_violations() == expected_kinds


@pytest.mark.parametrize(
    ("change_history", "expected_kinds"),
    [
        (lambda script: None, set()),
        (lambda script: script.tasks["b"].update(disk=10), {"needless_rerun"}),
        (lambda script: script.add_scan("w4", 0, {}, limit_bytes=999), {"needless_rerun"}),
        (lambda script: script.add_replica("b/x", "w3", 35, 40), {"needless_rerun"}),  # It has committed.
        (lambda script: script.records.remove(script.find_record("b", "write")), {"needless_rerun"}),
        (lambda script: script.add_scan("w2", 31, {"1": 1001}), {"disk_limit"}),
    ],
)
def test_only_a_task_without_a_hint_may_restart_on_a_tight_disk(script, change_history, expected_kinds):
    script.has_tight_disks = True
    script.add_attempt("b", 2, "w1", start=70, version=1)
    change_history(script)
    assert script.find_violations() == expected_kinds


@pytest.mark.parametrize(
    ("lost_workers", "holders", "expected_kinds"),
    [
        (["w1", "w2"], ["w1", "w2"], set()),
        (["w1", "w3"], ["w1", "w2"], {"unexpected_end"}),
        (["w1", "w2"], ["w1", "w2", "w3"], {"unexpected_end"}),
        (["w1", "w2"], ["w1"], {"unexpected_end"}),
    ],
)
def test_missing_input_needs_the_loss_of_two_and_all_holders(script, lost_workers, holders, expected_kinds):
    script.outcome.update(state="failed", errors=["task c failed: input files/f has replica_count=0"])
    for worker in lost_workers:
        script.add_fault(f"kill {worker} 150 190")
    for worker in holders:
        script.add_replica("files/f", worker, 5, 195)
    assert script.find_violations() == expected_kinds


@pytest.mark.parametrize(("second_copy_time", "expected_kinds"), [(5, set()), (40, {"single_copy"})])
def test_file_needs_two_copies_before_its_consumer_starts(script, second_copy_time, expected_kinds):
    script.tasks["b"]["inputs"].append("files/f")
    script.add_replica("files/f", "w1", 5, 150)
    script.add_replica("files/f", "w2", second_copy_time, 150)
    assert script.find_violations() == expected_kinds


@pytest.mark.parametrize(
    ("sync_times", "expected_kinds"),
    [([6, 7], set()), ([6, 40], {"single_copy"}), ([6, None], {"single_copy"}), ([None, None], {"single_copy"})],
)
def test_cache_copy_is_second_copy_only_once_synced(script, sync_times, expected_kinds):
    script.tasks["b"]["inputs"].append("files/f")
    for worker, sync_time in zip(("w1", "w2"), sync_times, strict=True):
        path = script.add_replica("files/f", worker, 5, 150, suffix=".cache")
        if sync_time:
            script.add_scan(worker, sync_time - 0.1, {})
            script.add_scan(worker, sync_time, {}, added={f"{path}.synced": ""})
    assert script.find_violations() == expected_kinds


@pytest.mark.parametrize(
    ("delete_time", "is_synced", "fault", "expected_kinds"),
    [
        (20, False, "", {"no_durable_copy"}),
        (20, True, "", set()),
        (20, False, "kill w1 19 21", set()),
        (32, False, "", set()),
    ],
)
def test_no_delete_relies_on_a_cache_copy(script, delete_time, is_synced, fault, expected_kinds):
    script.add_fault(fault)
    script.add_replica("a/x", "w1", 11, delete_time)
    path = script.add_replica("a/x", "w2", 15, 32, suffix=".cache")
    if is_synced:
        script.add_scan("w2", 18, {}, added={f"{path}.synced": ""})
    assert script.find_violations() == expected_kinds


@pytest.mark.parametrize(
    ("start_time", "end_time", "expected_kinds"),
    [(29, 29.5, {"no_durable_copy"}), (29, 31.5, set()), (28.5, 31.5, {"no_durable_copy"})],
)
def test_slow_scan_postpones_a_delete_by_at_most_a_second(script, start_time, end_time, expected_kinds):
    script.add_replica("a/x", "w1", 11, start_time)
    script.records[-1]["end_time"] = end_time
    script.add_replica("a/x", "w2", 15, 32, suffix=".cache")
    assert script.find_violations() == expected_kinds


def test_replica_that_returns_after_the_job_is_no_survivor(script):
    script.outcome.update(state="failed", errors=["task c failed: input files/f has replica_count=0"])
    for worker in ("w1", "w2"):
        script.add_fault(f"kill {worker} 150 160")
        script.add_replica("files/f", worker, 5, 160)
    script.add_replica("files/f", "w1", 280, 281)
    assert script.find_violations() == set()


@pytest.mark.parametrize(
    ("destroyed_worker", "holders", "expected_kinds"),
    [("w4", ["w1", "w2"], set()), ("w4", ["w1"], {"incomplete_history"}), ("w3", ["w1"], {"single_copy"})],
)
def test_destroyed_worker_excuses_no_single_copy(script, destroyed_worker, holders, expected_kinds):
    script.tasks["b"]["inputs"].append("files/f")
    for worker in holders:
        script.add_replica("files/f", worker, 5, 150)
    script.add_fault(f"destroy {destroyed_worker} 250 inf")
    assert script.find_violations() == expected_kinds


@pytest.mark.parametrize(
    ("attempt_number", "is_ancestor", "rollback_start", "delete_time", "is_late"),
    [
        (2, True, 40, 110, False),
        (2, True, 40, 112, True),
        (2, True, 70, 110, True),
        (1, True, 40, 110, True),
        (2, False, 40, 110, True),
        (3, False, 40, 110, False),
        (3, False, 40, 112, True),
    ],
)
def test_output_of_a_rerun_stays_only_while_a_rollback_can_need_it(
    script, attempt_number, is_ancestor, rollback_start, delete_time, is_late
):
    """p/x is released at 50, and the rollback of b ends at 100."""
    task = {"results": [], "rerun": "consistent"}
    chain = {"p": [], "q": ["p/x"], "r": ["q/x"]}
    script.tasks = {name: {**task, "inputs": inputs} for name, inputs in chain.items()} | script.tasks
    if is_ancestor:
        script.tasks["b"]["inputs"].append("q/x")
    for name, number, start in [("p", attempt_number, 2), ("q", 1, 45), ("r", 1, 50), ("a", 2, rollback_start)]:
        script.add_attempt(name, number, "w1", start)
    script.add_attempt("b", 2, "w2", 90, version=2)
    script.add_replica("p/x", "w1", 3, delete_time)
    assert ("late_delete" in script.find_violations()) == is_late


@pytest.mark.parametrize(
    ("fault", "expected_kinds"), [("", set()), ("kill w1 190 210", {"leak"}), ("partition w1 198 215", {"leak"})]
)
def test_returning_worker_deletes_before_it_starts_a_task(script, fault, expected_kinds):
    script.add_fault(fault)
    script.add_record("submit", 205, workload="next", job_name="next", tasks=script.tasks, resume=None)
    script.add_record("start", 220, id="next a 1 0", worker="w1", job=2, job_entries=["1", "2"])
    assert script.find_violations() - {"hang"} == expected_kinds


@pytest.mark.parametrize(
    ("exit_code", "jobs", "other_fault", "expected_kinds"),
    [
        (0, {}, "", set()),
        (0, {"1": 5}, "", {"failed_drain"}),
        (0, {"1": 5}, "kill scheduler 41 49", {"failed_drain"}),
        (0, {"1": 5}, "slow w2 41 49", {"failed_drain"}),
        (0, {"1": 5}, "kill w2 41 49", set()),  # One peer remains.
        (1, {"1": 5}, "", {"failed_drain"}),
        (1, {"1": 5}, "kill scheduler 41 49", set()),
        (-6, {"1": 5}, "kill scheduler 41 49", {"failed_drain"}),
    ],
)
def test_drain_empties_the_directory(script, exit_code, jobs, other_fault, expected_kinds):
    script.tasks["b"]["rerun"] = "never"
    script.add_replica("b/x", "w1", 31, 105)
    script.add_fault(f"drain w1 40 50\n{other_fault}")
    script.add_scan("w1", 49, jobs, exit_code=exit_code)
    assert script.find_violations() == expected_kinds


@pytest.mark.parametrize(
    ("other_faults", "is_excused"),
    [
        ("partition w4 41 42", True),
        ("pause scheduler 41 42", True),
        ("hang w4 41 42", False),
        ("pause w4 41 42", False),
        ("pause scheduler 25 26\nslow w4 41 42", False),
    ],
)
def test_drain_beside_two_healthy_peers_keeps_files_only_if_they_may_be_unusable(script, other_faults, is_excused):
    script.tasks["b"]["rerun"] = "never"
    script.add_replica("b/x", "w1", 31, 105)
    script.add_fault(f"drain w1 40 50\n{other_faults}")
    script.add_scan("w1", 49, {"1": 5}, exit_code=0)
    assert ("failed_drain" not in script.find_violations()) == is_excused


@pytest.mark.parametrize(
    ("never_task", "removal_time", "has_tight_disks", "is_excused"),
    [
        ("b", 105, False, True),
        ("b", 45, False, False),  # The kept files do not include the replica.
        ("c", 105, False, False),
        ("c", 105, True, False),
        ("a", 105, False, False),
        ("a", 105, True, False),
    ],
)
def test_drain_with_one_peer_keeps_files_only_for_an_irreplaceable_object(
    script, never_task, removal_time, has_tight_disks, is_excused
):
    script.has_tight_disks = has_tight_disks
    script.tasks[never_task]["rerun"] = "never"
    script.add_replica("b/x", "w1", 31, removal_time)
    script.add_fault("drain w1 40 50\nkill w2 41 49")
    script.add_scan("w1", 49, {"1": 5}, exit_code=0)
    assert ("failed_drain" not in script.find_violations()) == is_excused


@pytest.mark.parametrize(("holders", "is_excused"), [(["w2"], True), (["w2", "w3"], False)])
def test_drain_beside_tight_disks_keeps_no_third_copy(script, holders, is_excused):
    script.has_tight_disks = True
    script.tasks["b"]["rerun"] = "never"
    for worker in ["w1", *holders]:
        script.add_replica("b/x", worker, 31, 105)
    script.add_fault("drain w1 40 50\nslow w2 41 49")
    script.add_scan("w1", 49, {"1": 5}, exit_code=0)
    assert ("failed_drain" not in script.find_violations()) == is_excused


@pytest.mark.parametrize(
    ("previous_result", "tasks", "expected_kinds"),
    [
        ({}, "", set()),
        ({}, "abc", {"needless_rerun"}),
        (None, "abc", set()),
        ({"errors": ["c/x is corrupt"]}, "abc", set()),
        ({"lineage": "outdated"}, "abc", set()),
    ],
)
def test_resume_runs_only_what_a_result_needs(script, previous_result, tasks, expected_kinds):
    script.add_resume(1, [] if previous_result is None else [script.result | previous_result], tasks)
    assert script.find_violations() == expected_kinds


@pytest.mark.parametrize(("tasks", "expected_kinds"), [("c", set()), ("abc", {"needless_rerun"})])
def test_resume_uploads_a_current_intermediate(script, tasks, expected_kinds):
    script.tasks["b"]["results"] = ["x"]
    script.outcome["results"].append(intermediate := script.result | {"name": "b/x"})
    script.add_resume(1, [intermediate], tasks)
    assert script.find_violations() == expected_kinds


@pytest.mark.parametrize(
    "kept_fields", [{"lineage": "outdated"}, {"errors": ["c/x is corrupt"]}, {"versions": {"a": 1}}]
)
def test_finished_resume_keeps_no_invalid_result(script, kept_fields):
    script.add_resume(1, [script.result | {"lineage": "outdated"}], "abc")["results"][0].update(kept_fields)
    assert script.find_violations() == {"wrong_result"}


@pytest.mark.parametrize(
    ("tasks", "expected_kinds"), [("a", set()), ("b", {"unexpected_end"}), ("aa", {"unexpected_end"})]
)
def test_only_a_nondeterministic_task_fails_a_resume_and_only_once(script, tasks, expected_kinds):
    for index, task in enumerate(tasks, 1):
        script.add_resume(index, [], "a").update(state="failed", errors=[f"task {task} failed: its outputs differ"])
    assert script.find_violations() == expected_kinds


@pytest.mark.parametrize(
    ("name", "resource", "first_value", "last_value", "job_count", "expected_kinds"),
    [
        ("w1", "descriptor_count", 20, 24, 0, set()),
        ("w1", "descriptor_count", 20, 60, 0, {"growth"}),
        ("cluster", "process_count", 20, 40, 0, {"growth"}),
        ("w1", "disk_bytes", 10e6, 20e6, 0, {"growth"}),
        ("scheduler", "resident_bytes", 23e6, 24e6, 1000, set()),
        ("scheduler", "resident_bytes", 23e6, 36e6, 1000, {"growth"}),
        ("scheduler", "disk_bytes", 5e6, 11e6, 1000, {"growth"}),
        ("scheduler", "disk_bytes", 5e6, 5e6, 900, {"incomplete_history"}),
    ],
)
def test_usage_must_stay_level(script, name, resource, first_value, last_value, job_count, expected_kinds):
    for index in range(job_count):
        script.add_record("submit", 0, workload=str(index), job_name=str(index), tasks={}, resume=None)
        script.add_record("outcome", **make_outcome(1, index + 2, []), job_name=str(index))
    for time in range(1000):
        usage = {resource: first_value + (last_value - first_value) * time / 1000 + time % 7}
        script.add_record("usage", time, name=name, usage=usage)
        script.add_scan("w1", time, {})
    assert script.find_violations(["levels"]) == expected_kinds


@pytest.mark.parametrize(
    ("leaking_member", "failover_time", "member_count", "expected_kinds"),
    [
        (None, math.inf, 3, set()),
        (None, 600, 3, set()),
        (0, math.inf, 3, {"growth"}),
        (1, math.inf, 3, {"growth"}),
        (2, 600, 3, {"growth"}),
        (None, math.inf, 2, {"incomplete_history"}),
    ],
)
def test_each_member_must_stay_level_in_its_role(script, leaking_member, failover_time, member_count, expected_kinds):
    for time in range(1000):
        leader = 0 if time < failover_time else 1
        script.add_record("answer", time, start=time, member=f"member-{leader}", last_job_id=1, live_job_ids=[])
        for member in range(member_count):
            descriptor_count = (100 if member == leader else 20) + (time * 0.06 if member == leaking_member else 0)
            script.add_record("usage", time, name=f"member-{member}", usage={"descriptor_count": descriptor_count})
    assert script.find_violations(["levels"]) == expected_kinds


@pytest.mark.parametrize("leaking_member", range(3))
def test_samples_between_two_leaders_are_judged(script, leaking_member):
    for time in range(1000):
        if time <= 700 or time == 999:
            script.add_record(
                "answer", time, start=time, member=f"member-{time // 999}", last_job_id=1, live_job_ids=[]
            )
        for member in range(3):
            descriptor_count = 60 if member == leaking_member and time > 700 else 20
            script.add_record("usage", time, name=f"member-{member}", usage={"descriptor_count": descriptor_count})
    assert script.find_violations(["levels"]) == {"growth"}


@pytest.mark.parametrize(("job_entry", "expected_kinds"), [("2", set()), ("1", {"growth"})])
def test_bytes_of_ended_jobs_must_not_accumulate(script, job_entry, expected_kinds):
    script.add_fault("kill scheduler 200 1000")  # It excuses each single scan.
    for time in range(1000):
        script.add_record("usage", time, name="w1", usage={"descriptor_count": 20})
        script.add_scan("w1", time, {job_entry: time})
    script.add_scan("w1", 1000, {})
    assert script.find_violations(["levels"]) == expected_kinds


def write_results(directory, names):
    workload = Workload("job")
    inputs = [workload.add_file("f", 10)]
    for name in workload.add_task("task", inputs, dict.fromkeys(names, 10), is_result=True):
        write_object(str(directory / name), make_header("job", name, 10))
    return workload


@pytest.mark.parametrize(
    "path", ["task/z", "task/lock", "task/y.d/third", "task/.handoff/manifest", ".handoff/1", ".handoff/partial-1/lock"]
)
def test_only_results_and_metadata_are_not_stray(tmp_path, path):
    workload = write_results(tmp_path, ["x", "y.d"])
    for name in (".handoff/lock", ".handoff/manifest", ".handoff/collect-1.log", path):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()
    assert list_stray_files(workload, tmp_path) == [path]


@pytest.mark.parametrize("is_deleted_by_load", [False, True])
def test_backup_of_a_missing_result_is_stray_unless_the_load_deleted_the_result(tmp_path, is_deleted_by_load):
    workload = write_results(tmp_path, ["x"])
    [name] = [result["name"] for result in read_results(workload, tmp_path)]
    backup = f".handoff/replaced/{'0' * 16}/{name}"
    (tmp_path / backup).parent.mkdir(parents=True)
    (tmp_path / backup).touch()
    if is_deleted_by_load:
        invalidate_results(random.Random(1), ["delete"], workload, tmp_path)
    else:
        (tmp_path / name).unlink()
    assert list_stray_files(workload, tmp_path) == ([] if is_deleted_by_load else [backup])


@pytest.mark.parametrize("names", [[], ["x"], ["x", "y.d"]])
@pytest.mark.parametrize("seed", range(4))
def test_invalidation_does_not_delete_the_result_that_it_corrupted(tmp_path, names, seed):
    workload = write_results(tmp_path, names)
    invalidate_results(random.Random(seed), ["corrupt", "delete"], workload, tmp_path)
    assert [bool(result["errors"]) for result in read_results(workload, tmp_path)] == ([True] if names else [])


def test_scanner_records_replica_lifetimes(script, tmp_path):
    path = tmp_path / "w1/jobs/1" / f"0.1.10.{'0' * 32}"
    write_object(str(path), make_header("job", "a/x", 10))
    path.with_name("1.1.partial").touch()
    scanners = [Scanner(tmp_path, "w1", tmp_path / "w1") for _ in range(2)]
    for scanner in scanners:
        scanner.record_scan()
    assert [replica.end for replica in script.load_history().jobs["job"].replicas["a/x"]] == [math.inf]
    path.unlink()
    scanners[1].record_scan()
    [replica] = script.load_history().jobs["job"].replicas["a/x"]
    assert replica.start <= replica.end < math.inf


def test_scanner_records_marker_of_cache_copy(script, tmp_path):
    path = tmp_path / "w1/jobs/1" / f"0.1.10.{'0' * 32}.cache"
    write_object(str(path), make_header("job", "a/x", 10))
    scanner = Scanner(tmp_path, "w1", tmp_path / "w1")
    for is_synced in (False, True):
        scanner.record_scan()
        [replica] = script.load_history().jobs["job"].replicas["a/x"]
        assert math.isfinite(replica.last_unsynced) == is_synced
        path.with_suffix(".cache.synced").touch()


@pytest.mark.parametrize("name", ["x", "x.d"])
@pytest.mark.parametrize("damage", ["flip", "truncate", "append", "remove"])
def test_object_shows_its_damage(tmp_path, name, damage):
    write_object(path := str(tmp_path / name), make_header("job", name, 100_000))
    assert read_object(path, "job", name)["errors"] == []
    assert read_object(path, "other-job", name)["errors"] and read_object(path, "job", "other")["errors"]
    file = Path(logged_task.list_object_files(path)[-1])
    content = file.read_bytes()
    file.unlink()
    damaged = {"flip": content[:-1] + bytes([content[-1] ^ 1]), "truncate": content[:-1], "append": content + b"\0"}
    if damage != "remove":
        file.write_bytes(damaged[damage])
    assert read_object(path, "job", name)["errors"]


@pytest.mark.parametrize(("second_attempt", "expected_exit_code"), [(1, 0), (2, 1)])
def test_mixed_attempts_show_in_the_result_without_any_task_log(tmp_path, second_attempt, expected_exit_code):
    workload = Workload("job")
    inputs = workload.add_task("producer", outputs={"x": 10, "y": 10})
    workload.add_task("consumer", inputs, is_result=True)
    for name, attempt in zip(inputs, (1, second_attempt), strict=True):
        write_object(str(tmp_path / "in" / name), make_header("job", name, 10, attempt=attempt))
    variables = {"TASK_NAME": "consumer", "WORKER": "w1", "ATTEMPT": "1", "JOB_ID": "1", "PUT_DIRECTORY": str(tmp_path)}
    environment = {f"HANDOFF_{key}": value for key, value in variables.items()} | {"HISTORY_DIRECTORY": str(tmp_path)}
    subprocess.run(workload.tasks[1]["command"], cwd=tmp_path, env=os.environ | environment, check=True)
    (tmp_path / "w1.tasks.history").unlink()
    os.renames(tmp_path / "out", tmp_path / "results/consumer")
    record_submit(tmp_path, workload)
    record_outcome(tmp_path, workload, {"id": 1, "state": "finished", "errors": []}, tmp_path / "results")
    Scanner(tmp_path, "w1", tmp_path).record_scan()
    command = [sys.executable, Path(__file__).with_name("check_history.py"), tmp_path]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == expected_exit_code
    assert ("of producer are mixed" in result.stderr) == bool(expected_exit_code)


@pytest.mark.parametrize(
    ("start", "last_job_id", "live_job_ids", "is_stale"),
    [(20.5, 0, [], False), (22, 0, [], True), (150.5, 1, [1], False), (152, 1, [1], True), (201, 1, [], False)],
)
def test_answer_may_be_older_only_than_concurrent_answers(script, start, last_job_id, live_job_ids, is_stale):
    script.add_answer(20, 1, [1])
    script.add_answer(150, 1, [])
    script.add_answer(start, last_job_id, live_job_ids)
    assert script.find_violations() == ({"stale_answer"} if is_stale else set())
