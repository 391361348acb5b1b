#!/usr/bin/env python3
"""Prints where the time of a run on several machines went, as Markdown tables.

MACHINES_DIRECTORY has a subdirectory per worker, with `samples.csv` from sample_machine.py and `tasks.log` from the
tasks of generate_workload.py --log-directory. The machines' clocks must agree.
"""

from __future__ import annotations

import argparse
import bisect
import csv
import itertools
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from sample_machine import Sample
from workload import Task, get_producer_names, read_tasks

# An idle machine counts as waiting for transfers in an interval in which its link carried at least this rate.
TRANSFER_BYTES_PER_SECOND = 1e6
# A machine whose samples end this long before the job's last task counts as lost.
LOSS_SECONDS = 5


@dataclass(frozen=True)
class Attempt:
    task_name: str
    machine_name: str
    start_seconds: float
    end_seconds: float

    def get_phase(self) -> str:
        return self.task_name.partition("-")[0]


@dataclass
class Machine:
    name: str
    samples: list[Sample]
    attempts: list[Attempt]  # Those that finished, by their end.

    def subtract_samples(self, start_seconds: float, end_seconds: float) -> list[Sample]:
        """Returns the growth of the counters in each sampled interval that starts within the two times."""
        return [
            Sample(*(new - old for old, new in zip(first, second, strict=True)))._replace(core_count=first.core_count)
            for first, second in itertools.pairwise(self.samples)
            if start_seconds <= first.unix_seconds < end_seconds
        ]


def read_machine(directory: Path) -> Machine:
    with (directory / "samples.csv").open() as stream:
        samples = [Sample(**{name: float(value) for name, value in row.items()}) for row in csv.DictReader(stream)]
    start_times, attempts = {}, []
    for line in (directory / "tasks.log").read_text().splitlines():
        seconds, task_name, attempt_number, event = line.split()
        if event == "start":
            start_times[task_name, attempt_number] = float(seconds)
        elif event == "finish":
            attempts.append(Attempt(task_name, directory.name, start_times[task_name, attempt_number], float(seconds)))
    return Machine(directory.name, samples, attempts)


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(fraction * len(ordered)))]


def print_table(header: str, rows: Iterable[Iterable[object]]) -> None:
    print(f"| {header} |\n|" + "---|" * (header.count("|") + 1))
    for row in rows:
        print("|", " | ".join(f"{cell:.3g}" if isinstance(cell, float) else str(cell) for cell in row), "|")
    print()


class Run:
    """Times in the tables count from the start of the first task."""

    def __init__(self, tasks: list[Task], machines: list[Machine]) -> None:
        self.tasks, self.machines = {task["name"]: task for task in tasks}, machines
        self.attempts = sorted((a for machine in machines for a in machine.attempts), key=lambda a: a.end_seconds)
        self.start_seconds = min(attempt.start_seconds for attempt in self.attempts)
        self.end_seconds = self.attempts[-1].end_seconds
        self.survivors = [m for m in machines if m.samples[-1].unix_seconds > self.end_seconds - LOSS_SECONDS]
        self.end_times: dict[str, list[float]] = defaultdict(list)  # By task name, ascending.
        for attempt in self.attempts:
            self.end_times[attempt.task_name].append(attempt.end_seconds)
        self.phases: dict[str, list[Attempt]] = defaultdict(list)
        for attempt in self.attempts:
            self.phases[attempt.get_phase()].append(attempt)

    def is_repeat(self, attempt: Attempt) -> bool:
        return attempt.end_seconds > self.end_times[attempt.task_name][0]

    def get_wait_seconds(self, attempt: Attempt) -> float:
        """Returns the time from the latest earlier end of a producer to the start of `attempt`."""
        ready_seconds = self.start_seconds
        for name in get_producer_names(self.tasks[attempt.task_name]):
            index = bisect.bisect(self.end_times[name], attempt.start_seconds)
            ready_seconds = max(ready_seconds, self.end_times[name][max(0, index - 1)])
        return attempt.start_seconds - ready_seconds

    def list_last_attempts(self, attempts: list[Attempt]) -> list[Attempt]:
        """Returns each surviving machine's last one of `attempts`, by their end."""
        last_attempts = {attempt.machine_name: attempt for attempt in attempts}
        found = (last_attempts[machine.name] for machine in self.survivors if machine.name in last_attempts)
        return sorted(found, key=lambda attempt: attempt.end_seconds)

    def find_capacity_time(self, cpu_seconds: float) -> float:
        """Returns when the cores that were alive had first offered `cpu_seconds`."""
        loss_times = sorted(
            (m.samples[-1].unix_seconds - self.start_seconds, m.samples[0].core_count) for m in self.machines
        )
        elapsed_seconds, core_count = 0.0, sum(count for _, count in loss_times)
        for loss_seconds, lost_count in loss_times:
            if (loss_seconds - elapsed_seconds) * core_count >= cpu_seconds:
                return elapsed_seconds + cpu_seconds / core_count
            cpu_seconds -= (loss_seconds - elapsed_seconds) * core_count
            elapsed_seconds, core_count = loss_seconds, core_count - lost_count
        return elapsed_seconds

    def print_totals(self) -> None:
        deltas = [delta for m in self.machines for delta in m.subtract_samples(self.start_seconds, self.end_seconds)]
        total = Sample(*map(sum, zip(*deltas, strict=True)))
        run_seconds = {False: 0.0, True: 0.0}
        for attempt in self.attempts:
            run_seconds[self.is_repeat(attempt)] += attempt.end_seconds - attempt.start_seconds
        repeated_share = run_seconds[True] / (run_seconds[True] + run_seconds[False])
        rows = {
            "Machines, and those lost": f"{len(self.machines)}, {len(self.machines) - len(self.survivors)}",
            "First task's start to last task's end, s": self.end_seconds - self.start_seconds,
            "Limit: the tasks' CPU time without repeats, on the cores that were alive, s": self.find_capacity_time(
                total.tasks * (1 - repeated_share)
            ),
            "All busy time, on the same cores, s": self.find_capacity_time(total.busy),
            "Finished attempts, and repeats": f"{len(self.attempts)}, {len(self.attempts) - len(self.end_times)}",
            "Repeated share of the tasks' run time, %": 100 * repeated_share,
            "Sent, read from disk and written to disk, TB": ", ".join(
                f"{size / 1e12:.3g}" for size in (total.sent_bytes, total.disk_read_bytes, total.disk_written_bytes)
            ),
        }
        print_table("Figure | Value", rows.items())

    def print_phases(self) -> None:
        rows = []
        for phase, attempts in (self.phases | {"all": self.attempts}).items():
            end_times = [attempt.end_seconds - self.start_seconds for attempt in self.list_last_attempts(attempts)]
            half, most, last = (get_quantile(end_times or [0], fraction) for fraction in (0.5, 0.9, 1))
            run_times = [attempt.end_seconds - attempt.start_seconds for attempt in attempts]
            waits = list(map(self.get_wait_seconds, attempts))
            latencies = [get_quantile(values, fraction) for values in (run_times, waits) for fraction in (0.5, 0.99)]
            rows.append([phase, len(attempts), half, most, last, last - most, *latencies])
        header = (
            "Phase | Attempts | Machines done, s: half | 90% | Last | Tail | Run: median | p99 | Wait: median | p99"
        )
        print_table(header, rows)

    def measure_shares(self, machines: list[Machine], start_seconds: float, end_seconds: float) -> dict[str, float]:
        """Returns the percentage of the cores' time by use."""
        seconds: dict[str, float] = defaultdict(float)
        for delta in (delta for machine in machines for delta in machine.subtract_samples(start_seconds, end_seconds)):
            is_transferring = delta.received_bytes + delta.sent_bytes >= TRANSFER_BYTES_PER_SECOND * delta.unix_seconds
            seconds["Tasks"] += delta.tasks
            seconds["Worker: network threads"] += delta.network_threads
            seconds["Worker: disk threads"] += delta.disk_threads
            seconds["Worker: other threads"] += delta.worker - delta.network_threads - delta.disk_threads
            seconds["Network tunnel"] += delta.tunnel
            seconds["Kernel threads and other programs"] += delta.busy - delta.tasks - delta.worker - delta.tunnel
            seconds["Taken by the host"] += delta.steal
            seconds["Waiting for the disk"] += delta.io_wait
            seconds["Waiting during transfers"] += delta.idle * is_transferring
            seconds["Waiting for work"] += delta.idle * (not is_transferring)
        return {name: 100 * value / sum(seconds.values()) for name, value in seconds.items()}

    def print_shares(self) -> None:
        tail_start = get_quantile((a.end_seconds for a in self.list_last_attempts(self.attempts)), 0.9)
        shares = self.measure_shares(self.machines, self.start_seconds, tail_start)
        print_table("Use of the cores until 90% of the machines were done | %", shares.items())

    def print_timeline(self, step_seconds: float) -> None:
        rows, start_seconds = [], self.start_seconds
        while start_seconds < self.end_seconds:
            end_seconds = start_seconds + step_seconds
            attempts = [attempt for attempt in self.attempts if start_seconds <= attempt.end_seconds < end_seconds]
            shares = self.measure_shares(self.machines, start_seconds, end_seconds)
            alive_count = sum(machine.samples[-1].unix_seconds > start_seconds for machine in self.machines)
            figures = [value for name, value in shares.items() if name.startswith(("Tasks", "Waiting"))]
            counts = [alive_count, len(attempts), sum(map(self.is_repeat, attempts))]
            rows.append([round(start_seconds - self.start_seconds), *counts, *figures])
            start_seconds = end_seconds
        print_table("From, s | Machines | Attempts | Repeats | Tasks, % | Waiting: disk | transfers | work", rows)

    def print_last_machines(self) -> None:
        """Compares the machines that ended each phase after the 90% mark with all that survived."""
        loads = {}  # By machine name: the tasks' CPU seconds per attempt, and the number of attempts.
        for machine in self.survivors:
            task_seconds = machine.samples[-1].tasks - machine.samples[0].tasks
            loads[machine.name] = task_seconds / max(1, len(machine.attempts)), len(machine.attempts)
        rows = []
        for phase, attempts in self.phases.items():
            last_attempts = self.list_last_attempts(attempts)
            if len(last_attempts) < 10:
                continue
            late_attempts = last_attempts[int(0.9 * len(last_attempts)) :]
            ratios = [
                get_quantile((loads[attempt.machine_name][index] for attempt in late_attempts), 0.5)
                / get_quantile((load[index] for load in loads.values()), 0.5)
                for index in (0, 1)
            ]
            repeat_count = sum(map(self.is_repeat, late_attempts))
            wait_seconds = get_quantile(map(self.get_wait_seconds, late_attempts), 0.5)
            rows.append([phase, len(late_attempts), *ratios, repeat_count, wait_seconds])
        header = "Phase | Last machines | CPU time per task, over the median | Tasks run, over the median"
        print_table(header + " | Ended with a repeat | Their last task's wait, s", rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job_file")
    parser.add_argument("machines_directory", type=Path)
    parser.add_argument("--step-seconds", type=float, default=30, help="of the timeline")
    arguments = parser.parse_args()
    machines = [read_machine(path.parent) for path in sorted(arguments.machines_directory.glob("*/samples.csv"))]
    run = Run(read_tasks(arguments.job_file), machines)
    run.print_totals()
    run.print_phases()
    run.print_shares()
    run.print_last_machines()
    run.print_timeline(arguments.step_seconds)


if __name__ == "__main__":
    main()
