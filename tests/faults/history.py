"""Loads the records of tasks, clients and monitors (*.history, *.history.gz) and the fault logs (*.faults)."""

import bisect
import functools
import gzip
import json
import math
from collections import defaultdict
from dataclasses import dataclass, field
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

from logged_task import JOB_STRIDE, Record

SCHEDULER = "scheduler"
MEMBER_PREFIX = "member-"  # With its index, the name of a group's member in answers and usage records.
# Faults that may cost a worker its attempts and replicas however short they are, and those that take time to do so.
LOSS_KINDS = ("kill", "destroy", "disk")
SILENCE_KINDS = ("partition", "hang", "pause")
# Faults that may cost only time: an orderly exit, and a slow or lossy link or a slow disk.
DELAY_KINDS = ("drain", "slow")
# A scan shows the changes up to its end. Any time beyond this excuses nothing, so a slow scan cannot hide a violation.
MAX_SCAN_SECONDS = 1


class Violation(NamedTuple):
    kind: str
    message: str


@dataclass(frozen=True)
class Fault:
    """One line of a fault log: KIND TARGET START END, in Unix time. END is `inf` if the target never returns.

    A `hang` stops only the target's process, and a `pause` its whole machine. After `destroy`, the target's own
    records may be missing.
    """

    kind: str
    target: str
    start: float
    end: float


@dataclass
class Attempt:
    task: str
    number: int
    worker: str
    job_id: int
    start: float
    job_entries: list[str]  # Of the worker's jobs/ directory at the start.
    activity_times: list[float] = field(default_factory=list)
    read: Record | None = None  # Its `versions` and `attempts` are those of this job; `all_versions` has earlier jobs'.
    disk_bytes: int = 0  # An upper bound of what it writes. 0 until it has begun to write.
    end: float = math.inf
    exit_code: int | None = None
    has_second_put: bool = False

    def __str__(self) -> str:
        return f"attempt {self.number} of {self.task} on {self.worker} at {self.start}"


@dataclass
class Replica:
    """A complete replica file. It appeared between the scans `last_absent` and `start`, and went between the scans
    `last_seen` and `end`. It became durable after the scan `last_unsynced`; a cache copy needs a marker for that.
    """

    worker: str
    attempt_number: int
    size_bytes: int
    checksum: str
    last_absent: float
    start: float
    last_seen: float = math.inf
    end: float = math.inf
    last_unsynced: float = math.inf
    is_cache_copy: bool = False  # It arrived as one.


@dataclass
class Job:
    name: str
    submit_time: float
    tasks: Record  # In topological order.
    resume: Record | None = None  # For `run --resume`: the `results` before it, and the current `lineages`.
    previous: "Job | None" = None  # The preceding job on the same results directory.
    replicas: dict[str, list[Replica]] = field(default_factory=lambda: defaultdict(list))  # By input name.
    early_results: list[Record] = field(default_factory=list)  # What killed collectors left.
    attempts: dict[str, list[Attempt]] = field(default_factory=lambda: defaultdict(list))  # By number.
    is_cancelled: bool = False
    outcome: Record | None = None
    end_time: float = math.inf  # By then it had ended. A held job ends only after its outcome.

    def is_held(self) -> bool:
        return self.outcome is not None and self.outcome["state"] == "held"

    def list_attempts(self) -> list[Attempt]:
        return [attempt for attempts in self.attempts.values() for attempt in attempts]

    def list_results(self) -> list[str]:
        return [f"{name}/{result}" for name, task in self.tasks.items() for result in task["results"]]

    @functools.cached_property
    def consumers(self) -> dict[str, list[str]]:
        """Task names by input name."""
        consumers = defaultdict(list)
        for name, task in self.tasks.items():
            for input_name in task["inputs"]:
                consumers[input_name].append(name)
        return consumers

    def list_consumer_attempts(self, input_name: str) -> list[Attempt]:
        return [attempt for task in self.consumers[input_name] for attempt in self.attempts[task]]

    def can_recompute(self, input_name: str) -> bool:
        """False for [files] and rerun=never. A result that a resume has kept is uploaded again after a loss."""
        task = get_producer(input_name)
        if task not in self.tasks:
            return False
        earlier_results = self.resume["results"] if self.resume else []
        is_kept = not self.attempts[task] and any(result["name"] == input_name for result in earlier_results)
        return is_kept or bool(self.tasks[task]["rerun"] != "never")


def get_producer(input_name: str) -> str:
    return input_name.rpartition("/")[0]


@dataclass
class History:
    lease: float
    clock_tolerance: float
    has_tight_disks: bool = False  # Whether tasks can outgrow the smallest disk limit.
    scheduler_received_bytes: list[int] = field(default_factory=list)  # Samples of a counter.
    jobs: dict[str, Job] = field(default_factory=dict)
    answers: list[Record] = field(default_factory=list)  # From probe_members.py, by the time of their arrival.
    faults: list[Fault] = field(default_factory=list)
    scans: dict[str, list[Record]] = field(default_factory=lambda: defaultdict(list))
    usage: dict[tuple[str, str], list[tuple[float, int]]] = field(default_factory=lambda: defaultdict(list))

    def find_faults(self, start: float, end: float, target: str | None = None) -> list[Fault]:
        overlapping = (fault for fault in self.faults if fault.start <= end and fault.end >= start)
        return [fault for fault in overlapping if target in (None, fault.target)]

    def find_losses(self, start: float, end: float, worker: str | None = None) -> list[Fault]:
        """Returns the faults that can cost a worker its attempts. Silence for less than half a lease cannot."""
        return [
            fault
            for fault in self.find_faults(start - self.clock_tolerance, end + self.clock_tolerance, worker)
            if fault.target != SCHEDULER
            and (fault.kind in LOSS_KINDS or fault.kind in SILENCE_KINDS and fault.end - fault.start >= self.lease / 2)
        ]

    def find_destructions(self, start: float, end: float) -> list[Fault]:
        """Returns the faults that began between `start` and `end` and may have taken a worker's records."""
        return [fault for fault in self.faults if fault.kind == "destroy" and start < fault.start <= end]

    def is_healthy(self, target: str, start: float, end: float) -> bool:
        """Returns whether `target` was at worst slow from a lease before `start` until `end`."""
        faults = self.find_faults(start - self.lease, end + self.clock_tolerance, target)
        return all(fault.kind == "slow" for fault in faults)

    def count_scheduler_bytes(self) -> int:
        return max(self.scheduler_received_bytes, default=0) - min(self.scheduler_received_bytes, default=0)

    def find_scan_index(self, worker: str, time: float) -> int:
        """Returns the index of the worker's first scan at or after `time`."""
        return bisect.bisect_left(self.scans.get(worker, []), time, key=itemgetter("time"))

    def may_outgrow_disk(self, job: Job, attempt: Attempt) -> bool:
        """A task without a `disk` hint may outgrow a tight disk once it writes, and start again."""
        has_hint = bool(job.tasks[attempt.task].get("disk"))
        return not has_hint and attempt.disk_bytes > 0 and self.has_tight_disk(attempt.worker)

    def has_tight_disk(self, worker: str) -> bool:
        limits = {name: scans[0]["limit_bytes"] or math.inf for name, scans in self.scans.items()}
        return self.has_tight_disks and limits.get(worker) == min(limits.values())

    def is_disk_half_full(self, worker: str, start: float, end: float) -> bool:
        scans = self.scans.get(worker, [])[self.find_scan_index(worker, start) : self.find_scan_index(worker, end)]
        return any(2 * sum(scan["jobs"].values()) > (scan["limit_bytes"] or math.inf) for scan in scans)


def _add_client_records(history: History, records: list[Record]) -> dict[str, list[Job]]:
    """Returns the jobs of each workload, in the order of their submits."""
    jobs_by_workload: dict[str, list[Job]] = defaultdict(list)
    for record in sorted(records, key=lambda record: bool(record["kind"] != "submit")):
        if record["kind"] == "submit":
            jobs = jobs_by_workload[record["workload"]]
            job = Job(record["job_name"], record["time"], record["tasks"], record["resume"], jobs[-1] if jobs else None)
            jobs.append(job)
            history.jobs[job.name] = job
        elif record["kind"] == "cancel":
            history.jobs[record["job_name"]].is_cancelled = True
        elif record["kind"] == "early_results":
            history.jobs[record["job_name"]].early_results += record["results"]
        elif record["kind"] == "outcome":
            history.jobs[record["job_name"]].outcome = record
    return jobs_by_workload


def _add_task_records(jobs_by_workload: dict[str, list[Job]], records: list[Record]) -> None:
    attempts: dict[str, Attempt] = {}
    for record in (record for record in records if isinstance(record.get("id"), str)):
        kind, time = record["kind"], record["time"]
        if kind == "start":
            workload, task, number, _ = record["id"].split()
            attempt = Attempt(task, int(number), record["worker"], record["job"], time, record["job_entries"])
            attempts[record["id"]] = attempt
            jobs = jobs_by_workload[workload]
            job = next((job for job in jobs if job.outcome and job.outcome["id"] == attempt.job_id), jobs[-1])
            bisect.insort(job.attempts[task], attempt, key=lambda other: other.number)
        attempt = attempts[record["id"]]
        attempt.activity_times.append(time)
        if kind == "read":
            own = {key: _select_own_attempts(record[key], attempt.job_id) for key in ("versions", "attempts")}
            attempt.read = {**record, **own, "all_versions": record["versions"]}
        elif kind == "write":
            attempt.disk_bytes = record["disk_bytes"]
        elif kind == "end":
            attempt.end, attempt.exit_code = time, record["exit_code"]
        elif kind == "second_put":
            attempt.has_second_put = True


def _select_own_attempts(versions: dict[str, int], job_id: int) -> dict[str, int]:
    return {task: value % JOB_STRIDE for task, value in versions.items() if value // JOB_STRIDE in (0, job_id)}


def _add_end_times(history: History) -> None:
    for job in history.jobs.values():
        if job.outcome:
            job.end_time = job.outcome["held_until" if job.is_held() else "time"]
            if job.previous and job.previous.is_held():
                takeover_time = min([job.outcome["time"], *(attempt.start for attempt in job.list_attempts())])
                job.previous.end_time = min(job.previous.end_time, takeover_time)


def _add_monitor_records(history: History, records: list[Record]) -> None:
    for record in records:
        if record["kind"] == "scan":
            history.scans[record["worker"]].append(record)
        elif record["kind"] == "traffic":
            history.scheduler_received_bytes.append(record["received_bytes"])
        elif record["kind"] == "answer":
            history.answers.append(record)
        elif record["kind"] == "usage":
            for resource, value in record["usage"].items():
                history.usage[record["name"], resource].append((record["time"], value))


def _add_replicas(history: History) -> None:
    jobs_by_id = {str(attempt.job_id): job for job in history.jobs.values() for attempt in job.list_attempts()}
    jobs_by_id |= {str(job.outcome["id"]): job for job in history.jobs.values() if job.outcome}
    for worker, scans in history.scans.items():
        present: dict[str, Replica] = {}
        for previous_time, scan in zip([-math.inf, *map(itemgetter("time"), scans)], scans, strict=False):
            end_time = min(scan.get("end_time", scan["time"]), scan["time"] + MAX_SCAN_SECONDS)
            # A monitor's first scan adds every replica, and has no list of removed ones.
            removed = present.keys() - scan["added"].keys() if scan["removed"] is None else scan["removed"]
            for path in present.keys() & removed:
                replica = present.pop(path)
                replica.last_seen, replica.end = previous_time, end_time
            markers = {path for path in scan["added"] if path.endswith(".synced")}
            for path in scan["added"].keys() - present.keys() - markers:
                job_id, _, file_name = path.partition("/")
                _, attempt_number, size_bytes, checksum = file_name.removesuffix(".cache").split(".")
                present[path] = Replica(worker, int(attempt_number), int(size_bytes), checksum, previous_time, end_time)
                present[path].is_cache_copy = path.endswith(".cache")
                if job_id in jobs_by_id:
                    jobs_by_id[job_id].replicas[scan["added"][path]].append(present[path])
            durable_paths = {path.removesuffix(".synced") for path in scan["added"] if not path.endswith(".cache")}
            for path in present.keys() & durable_paths:
                present[path].last_unsynced = min(present[path].last_unsynced, previous_time)


def load_history(directory: Path, lease: float, clock_tolerance: float = 0) -> History:
    history = History(lease, clock_tolerance)
    records = []
    for path in sorted([*directory.rglob("*.history"), *directory.rglob("*.history.gz")]):
        content = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        records += [json.loads(line) for line in content.split(b"\n")[:-1]]  # The last line may be in progress.
    records.sort(key=itemgetter("time"))
    _add_task_records(_add_client_records(history, records), records)
    _add_end_times(history)
    _add_monitor_records(history, records)
    _add_replicas(history)
    for path in sorted(directory.rglob("*.faults")):
        for kind, target, start, end in (line.split() for line in path.read_text().splitlines() if line):
            if kind not in (*LOSS_KINDS, *SILENCE_KINDS, *DELAY_KINDS):
                raise ValueError(f"{path}: unknown fault kind={kind}")
            history.faults.append(Fault(kind, target, float(start), float(end)))
    return history
