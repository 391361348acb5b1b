"""Shows that the history checker can fail: each test plants one violation in a history that is otherwise clean."""

import json
import os
import subprocess
import sys
from pathlib import Path

import logged_task
import pytest
from check_history import check_history
from history import load_history
from load import record_outcome, record_submit
from logged_task import make_header, read_object, write_object
from monitor import record_scan
from workload import Workload


class Script:
    """Writes the history of a job a -> b -> c, in which `a` is nondeterministic and `c` is the result."""

    def __init__(self, directory):
        self.directory = directory
        self.tasks = {
            "a": {"inputs": [], "results": [], "rerun": "consistent"},
            "b": {"inputs": ["a/x"], "results": [], "rerun": "consistent"},
            "c": {"inputs": ["b/x"], "results": ["x"], "rerun": "consistent"},
        }
        self.result = make_header("job", "c/x", 0, versions={"a": 1})
        self.outcome = {"time": 200, "id": 1, "state": "finished", "errors": [], "results": [self.result]}
        self.records = []
        self.add_attempt("a", 1, "w1", start=10)
        self.add_attempt("b", 1, "w2", start=30, version=1)
        self.add_attempt("c", 1, "w3", start=100, version=1)
        for worker in ("w1", "w2", "w3"):
            self.add_scan(worker, 300, {})

    def add_attempt(self, task, number, worker, start, version=None, exit_code=0, job=1, errors=()):
        identity = f"job {task} {number} {len(self.records)}"
        versions = {"a": version} if version else {}
        read = {"versions": versions, "attempts": versions if task == "b" else {}, "errors": errors}
        self.records.append({"kind": "start", "time": start, "id": identity, "worker": worker, "job": job})
        self.records.append({"kind": "read", "time": start, "id": identity, **read})
        self.records.append({"kind": "end", "time": start + 1, "id": identity, "exit_code": exit_code})

    def add_activity(self, task, kind, time):
        identity = next(record["id"] for record in self.records if record["id"].split()[1] == task)
        self.records.append({"kind": kind, "time": time, "id": identity})

    def add_scan(self, worker, time, jobs):
        self.records.append({"kind": "scan", "time": time, "worker": worker, "jobs": jobs, "limit_bytes": 1000})

    def add_fault(self, line):
        with (self.directory / "test.faults").open("a") as log:
            log.write(line + "\n")

    def remove_records(self, task):
        self.records = [record for record in self.records if f" {task} " not in record.get("id", "")]

    def find_violations(self):
        records = [{"kind": "submit", "time": 0, "workload": "job", "tasks": self.tasks}, *self.records]
        records += [{"kind": "outcome", "workload": "job", **self.outcome}] if self.outcome else []
        (self.directory / "test.history").write_text("".join(json.dumps(record) + "\n" for record in records))
        return {violation.kind for violation in check_history(load_history(self.directory, lease=10))}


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
        (lambda script: script.records[4].update(errors=["a/x is corrupt"]), "wrong_input"),
        (lambda script: script.records[2].update(exit_code=1), "wrong_input"),
        (lambda script: script.records[2].update(time=40), "wrong_input"),
        (lambda script: script.add_activity("a", "second_put", 10.5), "second_put"),
        (lambda script: script.add_attempt("c", 1, "w3", start=110, version=1), "duplicate"),
        (lambda script: script.records[0].update(job=2), "duplicate"),
        (lambda script: script.add_scan("w1", 231, {"1": 0}), "leak"),
        (lambda script: script.add_scan("w1", 301, {"7": 5}), "leak"),
        (lambda script: script.add_scan("w1", 50, {"1": 600, "2": 401}), "disk_limit"),
        (lambda script: script.records.pop(), "incomplete_history"),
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


@pytest.mark.parametrize(("descriptors_per_second", "expected_kinds"), [(0, set()), (0.5, {"growth"})])
def test_usage_must_stay_level(script, descriptors_per_second, expected_kinds):
    for time in range(200):
        usage = {"descriptor_count": 20 + time % 7 + int(time * descriptors_per_second)}
        script.records.append({"kind": "usage", "time": time, "name": "w1", "usage": usage})
    assert script.find_violations() == expected_kinds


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
    variables = {"TASK_NAME": "consumer", "WORKER": "w1", "ATTEMPT": "1", "JOB_ID": "1"}
    environment = {f"HANDOFF_{key}": value for key, value in variables.items()} | {"HISTORY_DIRECTORY": str(tmp_path)}
    subprocess.run(workload.tasks[1]["command"], cwd=tmp_path, env=os.environ | environment, check=True)
    (tmp_path / "w1.tasks.history").unlink()
    (tmp_path / "out").rename(tmp_path / "consumer")
    record_submit(tmp_path, workload)
    record_outcome(tmp_path, workload, {"id": 1, "state": "finished", "errors": []}, tmp_path)
    record_scan(tmp_path, "w1", tmp_path, None)
    command = [sys.executable, Path(__file__).with_name("check_history.py"), tmp_path]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == expected_exit_code
    assert ("of producer are mixed" in result.stderr) == bool(expected_exit_code)
