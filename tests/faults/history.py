"""Loads the records of tasks, clients and monitors (*.history, *.history.gz) and the fault logs (*.faults)."""

import gzip
import json
import math
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from logged_task import Record

SCHEDULER = "scheduler"
# Faults that may cost a worker its attempts and replicas however short they are, and those that take time to do so.
LOSS_KINDS = ("kill", "destroy", "disk")
SILENCE_KINDS = ("partition", "hang", "pause")


@dataclass(frozen=True)
class Fault:
    """One line of a fault log: KIND TARGET START END, in Unix time. END is `inf` if the target never returns.

    A `hang` stops only the target's process, and a `pause` its whole machine. A `drain` is an orderly exit. After
    `destroy`, the target's own records may be missing.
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
    activity_times: list[float] = field(default_factory=list)
    read: Record | None = None
    end: float = math.inf
    exit_code: int | None = None
    has_second_put: bool = False

    def __str__(self) -> str:
        return f"attempt {self.number} of {self.task} on {self.worker} at {self.start}"


@dataclass
class Job:
    name: str
    submit_time: float
    tasks: Record
    attempts: dict[str, list[Attempt]] = field(default_factory=lambda: defaultdict(list))  # By number.
    is_cancelled: bool = False
    outcome: Record | None = None

    def list_attempts(self) -> list[Attempt]:
        return [attempt for attempts in self.attempts.values() for attempt in attempts]


@dataclass
class History:
    lease: float
    clock_tolerance: float
    has_tight_disks: bool = False  # Whether a worker's nearly full disk excuses a rerun.
    jobs: dict[str, Job] = field(default_factory=dict)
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

    def has_disk_pressure(self, worker: str, start: float, end: float) -> bool:
        return self.has_tight_disks and any(
            start <= scan["time"] <= end and 2 * sum(scan["jobs"].values()) > (scan["limit_bytes"] or math.inf)
            for scan in self.scans[worker]
        )

    def add_records(self, records: list[Record]) -> None:
        attempts: dict[str, Attempt] = {}
        for record in sorted(records, key=lambda record: (record["kind"] != "submit", record["time"])):
            kind, time = record["kind"], record["time"]
            if kind == "submit":
                self.jobs[record["workload"]] = Job(record["workload"], time, record["tasks"])
            elif kind == "cancel":
                self.jobs[record["workload"]].is_cancelled = True
            elif kind == "outcome":
                self.jobs[record["workload"]].outcome = record
            elif kind == "scan":
                self.scans[record["worker"]].append(record)
            elif kind == "usage":
                for resource, value in record["usage"].items():
                    self.usage[record["name"], resource].append((time, value))
            elif kind == "start":
                workload, task, number, _ = record["id"].split()
                attempts[record["id"]] = Attempt(task, int(number), record["worker"], record["job"], time, [time])
                self.jobs[workload].attempts[task].append(attempts[record["id"]])
                self.jobs[workload].attempts[task].sort(key=lambda attempt: attempt.number)
            elif kind != "error":
                _update_attempt(attempts[record["id"]], record)


def _update_attempt(attempt: Attempt, record: Record) -> None:
    attempt.activity_times.append(record["time"])
    if record["kind"] == "read":
        attempt.read = record
    elif record["kind"] == "end":
        attempt.end, attempt.exit_code = record["time"], record["exit_code"]
    elif record["kind"] == "second_put":
        attempt.has_second_put = True


def load_history(directory: Path, lease: float, clock_tolerance: float = 0) -> History:
    history = History(lease, clock_tolerance)
    records = []
    for path in sorted([*directory.rglob("*.history"), *directory.rglob("*.history.gz")]):
        content = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        records += [json.loads(line) for line in content.split(b"\n")[:-1]]  # The last line may be in progress.
    history.add_records(records)
    for path in sorted(directory.rglob("*.faults")):
        for kind, target, start, end in (line.split() for line in path.read_text().splitlines() if line):
            if kind not in (*LOSS_KINDS, *SILENCE_KINDS, "drain"):
                raise ValueError(f"{path}: unknown fault kind={kind}")
            history.faults.append(Fault(kind, target, float(start), float(end)))
    return history
