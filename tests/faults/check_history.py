"""Checks a recorded history against docs/guarantees.md. Prints a summary as JSON; the exit code is 1 on a violation.

It reads only what tasks, clients and directory scans recorded, and never asks the scheduler.
"""

import argparse
import itertools
import json
import math
import re
import sys
from collections import Counter
from collections.abc import Collection, Iterator
from pathlib import Path

from check_hold import check_hold, check_takeover
from check_resume import check_resume, list_unreproduced_tasks
from check_storage import (
    CLEANUP_SECONDS,
    MISSING_INPUT_ERROR,
    check_deletes,
    check_directories,
    check_durable_copies,
    check_second_copies,
    is_input_lost,
)
from check_usage import check_usage, compute_levels
from features import count_features
from history import SCHEDULER, History, Job, Violation, load_history
from logged_task import Record, merge_headers
from reruns import RerunJudge

# After its whole machine was paused, a task runs until the supervisor is scheduled and freezes it.
RESUME_SECONDS = 1


def has_used_retries(job: Job, error: str) -> bool:
    """Returns whether `error` is that of a task whose command has failed more often than it may."""
    match = re.match(r"task (\S+) failed: attempt ", error)
    return (
        match is not None
        and sum(bool(attempt.exit_code) for attempt in job.attempts[match[1]]) > job.tasks[match[1]]["retries"]
    )


def is_failure_justified(history: History, job: Job, errors: list[str]) -> bool:
    """A job may fail for an input whose holders were all lost, and a resume for a nondeterministic task.

    Only the workloads with hold_on_failure have commands that keep failing.
    """
    if job.is_held() and errors and all(has_used_retries(job, error) for error in errors):
        return True
    missing_inputs = MISSING_INPUT_ERROR.findall("\n".join(errors))
    lost_inputs = [name for name in missing_inputs if not job.can_recompute(name)]
    unreproduced_tasks = list_unreproduced_tasks(job)
    # Either failure can leave further inputs without a producer.
    has_other_error = len(errors) > len(missing_inputs) + len(unreproduced_tasks)
    are_lost = all(is_input_lost(history, job, name) for name in lost_inputs)
    return bool(lost_inputs or unreproduced_tasks) and are_lost and not has_other_error


def check_outcome(history: History, job: Job) -> Iterator[Violation]:
    if job.outcome is None:
        yield Violation("hang", "the job did not end")
        return
    state, results = job.outcome["state"], job.outcome["results"]
    versions, _, errors = merge_headers(results)
    if state != "finished":
        # A rollback may be incomplete, so the results need not agree with each other. A resume may not have reached a
        # result that was corrupt before it.
        kept_results = job.resume["results"] if job.resume else []
        errors = [error for result in results if result not in kept_results for error in result["errors"]]
        if not (
            job.is_cancelled if state == "cancelled" else is_failure_justified(history, job, job.outcome["errors"])
        ):
            yield Violation("unexpected_end", f"state={state} errors={job.outcome['errors']}")
    else:
        errors += [f"{name} is missing" for name in set(job.list_results()) - {result["name"] for result in results}]
        for attempt in job.list_attempts():
            for task, number in (attempt.read or {"all_versions": {}})["all_versions"].items():
                if number > versions.get(task, number):
                    errors.append(f"the results derive from attempt {versions[task]} of {task}, but {number} committed")
    errors += [error for result in job.early_results for error in result["errors"]]
    if not (job.resume and job.is_cancelled):  # Otherwise no collector has run since one was killed.
        errors += [f"the results directory has the stray file {path}" for path in job.outcome["stray_files"]]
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


def check_processes(history: History, job: Job) -> Iterator[Violation]:
    """No process of a job runs on a reachable worker once the cleanup is due."""
    end = job.outcome["time"] if job.outcome else math.inf
    for attempt in job.list_attempts():
        time = attempt.activity_times[-1]
        if time > end + CLEANUP_SECONDS and history.is_healthy(attempt.worker, time, time):
            yield Violation("leak", f"{attempt} still ran at {time}, although its job had ended at {end}")


def check_answers(history: History) -> Iterator[Violation]:
    """No member's answer lacks a job, or the end of a job, that a client had seen before it asked."""
    outcomes = [job.outcome for job in history.jobs.values() if job.outcome]
    creation_times = {outcome["id"]: outcome["time"] for outcome in outcomes}
    end_times = dict(creation_times)
    for answer in history.answers:
        for job_id in range(1, answer["last_job_id"] + 1):
            for times in [creation_times] if job_id in answer["live_job_ids"] else [creation_times, end_times]:
                times[job_id] = min(times.get(job_id, math.inf), answer["time"])
    for answer in history.answers:
        stale_times = [(job_id, time) for job_id, time in creation_times.items() if job_id > answer["last_job_id"]]
        stale_times += [(job_id, end_times.get(job_id, math.inf)) for job_id in answer["live_job_ids"]]
        # The probe and the load share a clock, whose readings are rounded to milliseconds.
        if job_ids := [job_id for job_id, time in stale_times if time + 0.001 < answer["start"]]:
            yield Violation("stale_answer", f"{answer['member']} at {answer['time']} has old states of jobs {job_ids}")


JOB_CHECKS = (
    check_outcome,
    check_inputs,
    check_attempts,
    check_processes,
    check_resume,
    check_hold,
    check_takeover,
    check_second_copies,
    check_durable_copies,
    check_deletes,
)


def check_history(history: History, requirements: Collection[str] = ()) -> list[Violation]:
    """`requirements` are values of --require."""
    violations = [] if history.jobs else [Violation("incomplete_history", "no job was submitted")]
    for job in history.jobs.values():
        for check in JOB_CHECKS:
            violations += [Violation(kind, f"{job.name}: {message}") for kind, message in check(history, job)]
    violations += [
        *check_answers(history),
        *check_directories(history),
        *check_usage(history, "levels" in requirements),
    ]
    if "features" in requirements:
        if history.count_scheduler_bytes() == 0:
            violations.append(Violation("incomplete_history", "the traffic to the scheduler was not recorded"))
        unused = (feature for feature, count in count_features(history).items() if count == 0)
        violations += [Violation("unused_feature", f"no {feature} happened during a fault") for feature in unused]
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
        "answer_counts": Counter(answer["member"] for answer in history.answers),
        "scan_count": len(scans),
        "peak_worker_bytes": max((sum(scan["jobs"].values()) for scan in scans), default=0),
        "scheduler_received_bytes": history.count_scheduler_bytes(),
        "replica_bytes": sum(item.size_bytes for job in jobs for items in job.replicas.values() for item in items),
        "feature_counts": count_features(history),
        "usage": {" ".join(key): levels for key, levels in compute_levels(history).items()},
        "violation_counts": Counter(violation.kind for violation in violations),
    }


def add_requirement_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--require",
        nargs="+",
        choices=["features", "levels"],
        default=[],
        help="fail unless every mechanism was used during a fault; unless the run was long enough to show growth",
    )


def report_history(history: History, requirements: Collection[str]) -> int:
    """Prints the violations and the summary, and returns the exit code."""
    violations = check_history(history, requirements)
    for violation in violations:
        print(f"{violation.kind}: {violation.message}", file=sys.stderr)
    print(json.dumps(summarize_history(history, violations), indent=1))
    return int(bool(violations))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="searched recursively for *.history, *.history.gz and *.faults")
    parser.add_argument("--lease", type=float, default=10, help="the scheduler's --lease in seconds")
    parser.add_argument("--clock-tolerance", type=float, default=0, help="seconds by which the machines' clocks differ")
    parser.add_argument(
        "--tight-disks", action="store_true", help="tasks without `disk` may outgrow the smallest limit"
    )
    add_requirement_argument(parser)
    options = parser.parse_args()
    history = load_history(options.directory, options.lease, options.clock_tolerance)
    history.has_tight_disks = options.tight_disks
    return report_history(history, options.require)


if __name__ == "__main__":
    sys.exit(main())
