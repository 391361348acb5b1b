"""Checks a recorded history against docs/guarantees.md. Prints a summary as JSON; the exit code is 1 on a violation.

It reads only what tasks, clients and directory scans recorded, and never asks the scheduler.
"""

import argparse
import itertools
import json
import math
import statistics
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from history import SCHEDULER, History, Job, load_history
from logged_task import Record, merge_headers
from reruns import RerunJudge

CLEANUP_SECONDS = 30
# After its whole machine was paused, a task runs until the supervisor is scheduled and freezes it.
RESUME_SECONDS = 1
# Shorter runs are dominated by warm-up.
MIN_LEVEL_SECONDS = 120
GROWTH_FACTOR = 1.5
GROWTH_ALLOWANCES = {"descriptor_count": 16, "process_count": 8, "resident_bytes": 16 << 20, "disk_bytes": 32 << 20}


class Violation(NamedTuple):
    kind: str
    message: str


def check_outcome(history: History, job: Job) -> Iterator[Violation]:
    if job.outcome is None:
        yield Violation("hang", "the job did not end")
        return
    state, results = job.outcome["state"], job.outcome["results"]
    versions, _, errors = merge_headers(results)
    if state != "finished":
        # A rollback may be incomplete, so the results need not agree with each other.
        errors = [error for result in results for error in result["errors"]]
        losses = history.find_losses(job.submit_time, job.outcome["time"])
        is_input_lost = len({loss.target for loss in losses}) >= 2 and "replica_count=0" in str(job.outcome["errors"])
        if not (job.is_cancelled if state == "cancelled" else is_input_lost):
            yield Violation("unexpected_end", f"state={state} errors={job.outcome['errors']}")
    else:
        expected = {f"{name}/{result}" for name, task in job.tasks.items() for result in task["results"]}
        errors += [f"{name} is missing" for name in sorted(expected - {result["name"] for result in results})]
        for attempt in job.list_attempts():
            for task, number in (attempt.read or {"versions": {}})["versions"].items():
                if number > versions.get(task, number):
                    errors.append(f"the results derive from attempt {versions[task]} of {task}, but {number} committed")
    yield from (Violation("wrong_result", error) for error in sorted(set(errors)))


def check_inputs(history: History, job: Job) -> Iterator[Violation]:
    reads = [(attempt, attempt.read) for attempt in job.list_attempts() if attempt.read]
    first_read_times: dict[str, dict[int, float]] = {task: {} for task in job.tasks}
    for _, read in reads:
        for task, number in read["attempts"].items():
            first_read_times[task][number] = min(read["time"], first_read_times[task].get(number, math.inf))
    for attempt, read in reads:
        yield from (Violation("wrong_input", f"{attempt}: {error}") for error in read["errors"])
        for task, number in read["attempts"].items():
            producers = [producer for producer in job.attempts[task] if producer.number == number]
            if any(p.exit_code != 0 or p.end > attempt.start + history.clock_tolerance for p in producers):
                yield Violation("wrong_input", f"{attempt} read the uncommitted attempt {number} of {task}")
            # A worker that is cut off learns of a revocation at the latest when its lease lapses.
            newer_times = [time for newer, time in first_read_times[task].items() if newer > number]
            if attempt.start > min(newer_times, default=math.inf) + history.lease:
                yield Violation("superseded_input", f"{attempt} read the superseded attempt {number} of {task}")
    for task, times in first_read_times.items():
        if times and job.tasks[task]["rerun"] == "never":
            reruns = (attempt for attempt in job.attempts[task] if attempt.number > min(times))
            yield from (Violation("forbidden_rerun", f"{attempt} has rerun=never") for attempt in reruns)


def check_attempts(history: History, job: Job) -> Iterator[Violation]:
    attempts = job.list_attempts()
    if len(job_ids := {attempt.job_id for attempt in attempts}) > 1:
        yield Violation("duplicate", f"one submit created the jobs {sorted(job_ids)}")
    yield from (Violation("second_put", f"{attempt} put twice") for attempt in attempts if attempt.has_second_put)
    judge = RerunJudge(history, job)
    for task_attempts in list(job.attempts.values()):
        for older, newer in itertools.combinations(task_attempts, 2):
            pauses = [f for f in history.find_faults(older.start, math.inf, older.worker) if f.kind == "pause"]
            for time in older.activity_times:
                is_resuming = any(pause.start <= time <= pause.end + RESUME_SECONDS for pause in pauses)
                if time > newer.start + history.clock_tolerance and not is_resuming:
                    yield Violation("overlap", f"{older} still ran at {time}, after the start of {newer}")
                    break
        for previous, rerun in itertools.pairwise(task_attempts):
            if previous.number == rerun.number:
                yield Violation("duplicate", f"{rerun} has the number of {previous}")
            elif not judge.is_justified(previous, rerun):
                is_after_outage = history.find_faults(previous.start, rerun.start, SCHEDULER)
                yield Violation("duplicate" if is_after_outage else "needless_rerun", f"{rerun} repeats {previous}")


def check_scans(history: History, worker: str, scans: list[Record]) -> Iterator[Violation]:
    end_times = {str(job.outcome["id"]): job.outcome["time"] for job in history.jobs.values() if job.outcome}
    leaks: dict[str, int] = {}
    for scan in scans:
        since = scan["time"] - CLEANUP_SECONDS
        if not history.find_faults(since, scan["time"], worker) + history.find_faults(since, scan["time"], SCHEDULER):
            leaks |= {entry: size for entry, size in scan["jobs"].items() if end_times.get(entry, math.inf) < since}
    if not any(fault.kind != "drain" for fault in history.find_faults(math.inf, math.inf, worker)):
        leaks |= scans[-1]["jobs"]
    yield from (Violation("leak", f"{worker} kept {size} bytes in jobs/{entry}") for entry, size in leaks.items())
    for scan in scans:
        if (size := sum(scan["jobs"].values())) > (scan["limit_bytes"] or math.inf):
            yield Violation("disk_limit", f"{worker} had {size} bytes at {scan['time']}, over {scan['limit_bytes']}")
            break


def summarize_usage(samples: list[tuple[float, int]]) -> tuple[float, float]:
    """Returns the medians of the second and the last quarter of `samples`."""
    values, quarter = [value for _, value in samples], max(len(samples) // 4, 1)
    return statistics.median(values[: 2 * quarter][-quarter:]), statistics.median(values[-quarter:])


def check_history(history: History) -> list[Violation]:
    violations = [] if history.jobs else [Violation("incomplete_history", "no job was submitted")]
    for job in history.jobs.values():
        for check in (check_outcome, check_inputs, check_attempts):
            violations += [Violation(kind, f"{job.name}: {message}") for kind, message in check(history, job)]
    workers = {attempt.worker for job in history.jobs.values() for attempt in job.list_attempts()}
    for worker in sorted(workers - set(history.scans)):
        violations.append(Violation("incomplete_history", f"{worker} has no directory scan"))
    for worker, scans in history.scans.items():
        violations += check_scans(history, worker, scans)
    for (name, resource), samples in history.usage.items():
        early, late = summarize_usage(samples)
        is_long = samples[-1][0] - samples[0][0] >= MIN_LEVEL_SECONDS
        if is_long and late > GROWTH_FACTOR * early + GROWTH_ALLOWANCES[resource]:
            violations.append(Violation("growth", f"{resource} of {name} grew from {early} to {late}"))
    return violations


def summarize_history(history: History, violations: list[Violation]) -> Record:
    jobs = history.jobs.values()
    attempt_lists = [attempts for job in jobs for attempts in job.attempts.values()]
    pairs = [pair for attempts in attempt_lists for pair in itertools.pairwise(attempts)]
    scans = [scan for worker_scans in history.scans.values() for scan in worker_scans]
    return {
        "job_counts": Counter(job.outcome["state"] if job.outcome else "unfinished" for job in jobs),
        "result_count": sum(len(job.outcome["results"]) for job in jobs if job.outcome),
        "attempt_count": sum(map(len, attempt_lists)),
        "interrupted_attempt_count": sum(previous.exit_code is None for previous, _ in pairs),
        "rerun_count": sum(previous.exit_code == 0 for previous, _ in pairs),
        "fault_counts": Counter(f"{f.kind} {SCHEDULER if f.target == SCHEDULER else 'worker'}" for f in history.faults),
        "scan_count": len(scans),
        "peak_worker_bytes": max((sum(scan["jobs"].values()) for scan in scans), default=0),
        "usage": {" ".join(key): summarize_usage(samples) for key, samples in sorted(history.usage.items())},
        "violation_counts": Counter(violation.kind for violation in violations),
    }


def report_history(history: History) -> int:
    """Prints the violations and the summary, and returns the exit code."""
    violations = check_history(history)
    for violation in violations:
        print(f"{violation.kind}: {violation.message}", file=sys.stderr)
    print(json.dumps(summarize_history(history, violations), indent=1))
    return int(bool(violations))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="searched recursively for *.history, *.history.gz and *.faults")
    parser.add_argument("--lease", type=float, default=10, help="the scheduler's --lease in seconds")
    parser.add_argument("--clock-tolerance", type=float, default=0, help="seconds by which the machines' clocks differ")
    parser.add_argument("--tight-disks", action="store_true", help="accept reruns of tasks whose disk was half full")
    options = parser.parse_args()
    history = load_history(options.directory, options.lease, options.clock_tolerance)
    history.has_tight_disks = options.tight_disks
    return report_history(history)


if __name__ == "__main__":
    sys.exit(main())
