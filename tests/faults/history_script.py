"""Writes small histories by hand, for the tests of the checker."""

import json
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any

from check_history import check_history
from history import History, load_history
from logged_task import JOB_STRIDE, Record, make_header

WORKERS = ("w1", "w2", "w3")
END_TIME = 300
SCAN_SECONDS = 0.1


class Script:
    """The history of a job a -> b -> c, in which `a` is nondeterministic and `c` is the result. The lease is 10 s."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.tasks: Record = {
            "a": {"inputs": [], "results": [], "rerun": "consistent"},
            "b": {"inputs": ["a/x"], "results": [], "rerun": "consistent"},
            "c": {"inputs": ["b/x"], "results": ["x"], "rerun": "consistent"},
        }
        self.result = make_header("job", "c/x", 0, versions={"a": 1})
        self.outcome: Record | None = make_outcome(200, 1, [self.result])
        self.resume: Record | None = None
        self.has_tight_disks = False
        self.records: list[Record] = []
        self.add_attempt("a", 1, "w1", start=10)
        self.add_attempt("b", 1, "w2", start=30, version=1)
        self.add_attempt("c", 1, "w3", start=100, version=1)
        for worker in WORKERS:
            self.add_scan(worker, -20, {})
            self.add_scan(worker, END_TIME, {})

    def add_record(self, kind: str, time: float, **fields: Any) -> None:
        self.records.append({"kind": kind, "time": time, **fields})

    def add_answer(self, start: float, last_job_id: int, live_job_ids: list[int]) -> None:
        fields = {"member": "m1", "last_job_id": last_job_id, "live_job_ids": live_job_ids}
        self.add_record("answer", start + 1, start=start, **fields)

    def add_attempt(
        self, task: str, number: int, worker: str, start: float, version: int = 0, job: int = 1, **fields: Any
    ) -> None:
        identity = f"job {task} {number} {len(self.records)}"
        versions = {"a": version} if version else {}
        self.add_record("start", start, id=identity, worker=worker, job=job, job_entries=fields.get("job_entries", []))
        self.add_record(
            "read", start, id=identity, versions=versions, attempts=versions if task == "b" else {}, errors=[]
        )
        self.add_record("write", start + 0.9, id=identity, disk_bytes=100)
        self.add_record("end", start + 1, id=identity, exit_code=0)

    def find_record(self, task: str, kind: str) -> Record:
        """Returns the record of this kind of the task's first attempt."""
        return next(item for item in self.records if item["kind"] == kind and item["id"].split()[1] == task)

    def add_activity(self, task: str, kind: str, time: float) -> None:
        self.add_record(kind, time, id=self.find_record(task, "start")["id"])

    def add_scan(self, worker: str, time: float, jobs: dict[str, int], **fields: Any) -> None:
        defaults: Record = {"added": {}, "removed": [], "limit_bytes": 1000, "sent_bytes": 0, "exit_code": None}
        self.add_record("scan", time, worker=worker, jobs=jobs, **(defaults | fields))

    def add_replica(
        self, name: str, worker: str, start: float, end: float, size: int = 10, job: int = 1, suffix: str = ""
    ) -> str:
        """Returns the replica's path below jobs/."""
        path = f"{job}/{len(self.records)}.1.{size}.{name.encode().hex()}{suffix}"
        self.add_scan(worker, start - SCAN_SECONDS, {})
        self.add_scan(worker, start, {}, added={path: name})
        self.add_scan(worker, end - SCAN_SECONDS, {})
        self.add_scan(worker, end, {}, removed=[path])
        return path

    def add_fault(self, line: str) -> None:
        with (self.directory / "test.faults").open("a") as log:
            log.write(line + "\n")

    def add_resume(self, index: int, previous_results: Sequence[Record], tasks: str, lineage: str = "") -> Record:
        """Adds the resume `index`, from 1, in which `tasks` run and the job finishes. Returns its outcome record."""
        job, start = index + 1, 200 + 20 * index
        version = job * JOB_STRIDE + 1 if "a" in tasks else 1
        resume = {"results": previous_results, "lineages": {"b/x": "", "c/x": lineage}}
        self.resume = {**resume, "results": []}
        self.add_record("submit", start, workload="job", job_name=f"job.{index}", tasks=self.tasks, resume=resume)
        for offset, task in enumerate(tasks):
            self.add_attempt(task, 1, "w1", start + 1 + 2 * offset, 0 if task == "a" else version, job)
        results = [
            make_header("job", f"{name}/x", 0, versions={"a": version}, lineage=lineage if name == "c" else "")
            for name, task in self.tasks.items()
            if task["results"]
        ]
        self.records.append({"kind": "outcome", "job_name": f"job.{index}", **make_outcome(start + 10, job, results)})
        return self.records[-1]

    def remove_records(self, task: str) -> None:
        self.records = [record for record in self.records if f" {task} " not in record.get("id", "")]

    def load_history(self) -> History:
        submit = {"kind": "submit", "time": 0, "workload": "job", "tasks": self.tasks, "resume": self.resume}
        records = [submit, *self.records, *([{"kind": "outcome", **self.outcome}] if self.outcome else [])]
        lines = (json.dumps({"job_name": "job", **record}) + "\n" for record in records)
        (self.directory / "test.history").write_text("".join(lines))
        history = load_history(self.directory, lease=10)
        history.has_tight_disks = self.has_tight_disks
        return history

    def find_violations(self, requirements: Collection[str] = ()) -> set[str]:
        return {violation.kind for violation in check_history(self.load_history(), requirements)}


def make_outcome(time: float, job_id: int, results: list[Record]) -> Record:
    return {"time": time, "id": job_id, "state": "finished", "errors": [], "results": results, "stray_files": []}
