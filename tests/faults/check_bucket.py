"""Checks the history of bucket_load.py against docs/storage.md.

Only the `commit` records come from the scheduler. The keys and the uploads were read directly from the S3 server.
"""

import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from check_history import check_attempts, check_inputs, check_outcome, check_processes, summarize_history
from check_hold import check_hold
from check_resume import check_resume
from check_storage import CLEANUP_SECONDS, check_directories
from history import SCHEDULER, Attempt, History, Job, Violation, get_producer
from logged_task import DIRECTORY_SUFFIX, JOB_STRIDE, Record

FLEET = "fleet"
STORAGE = "storage"


@dataclass
class BucketHistory:
    history: History
    records: dict[tuple[str, str], list[Record]]  # By kind and job name, which is "" for `outage` and `rival`.

    def count_available_seconds(self, start: float, end: float) -> float:
        """Returns the time from `start` to `end` in which the scheduler, the storage and a worker had no fault."""
        periods = [(fault.start, fault.end) for fault in self.history.find_faults(start, end, SCHEDULER)]
        periods += [(outage["start"], outage["time"]) for outage in self.records["outage", ""]]
        seconds, time = 0.0, start
        for period_start, period_end in sorted([*periods, (end, end)]):
            seconds += max(0, min(period_start, end) - time)
            time = max(time, period_end)
        return seconds

    def list_leftover_ages(self, job: Job) -> list[tuple[float, list[str]]]:
        """Returns the available seconds since the job's end, and the leftovers, of each scan that has found any."""
        scans = (scan for scan in self.records["leftovers", job.name] if scan["leftovers"])
        return [(self.count_available_seconds(job.end_time, scan["time"]), scan["leftovers"]) for scan in scans]


def load_bucket_history(history: History, directory: Path) -> BucketHistory:
    records = defaultdict(list)
    for record in map(json.loads, (directory / "client.history").read_text().splitlines()):
        records[record["kind"], record.get("job_name", "")].append(record)
    for job in (job for job in history.jobs.values() if job.outcome and job.outcome["state"] != "finished"):
        assert job.outcome is not None
        # In S3, the files of a directory appear one by one, so only a finished job has whole directories.
        job.outcome["results"] = [
            result
            for result in job.outcome["results"]
            if not (result["name"].endswith(DIRECTORY_SUFFIX) and result["errors"])
        ]
    return BucketHistory(history, records)


def is_output_of(result: Record, attempt: Attempt) -> bool:
    if attempt.read is None or attempt.exit_code != 0:
        return False
    versions = {task: version for task, version in result["versions"].items() if task != attempt.task}
    version = attempt.job_id * JOB_STRIDE + attempt.number
    return result["attempt"] in (0, version) and versions == attempt.read["all_versions"]


def check_commits(bucket_history: BucketHistory, job: Job) -> Iterator[Violation]:
    """A result is from the last commit that was observed, or from a successful attempt that a poll has missed."""
    if job.outcome is None or job.outcome["state"] != "finished":
        return
    last_numbers = {commit["name"]: commit["attempt"] for commit in bucket_history.records["commit", job.name]}
    for result in job.outcome["results"]:
        attempts, number = job.attempts[get_producer(result["name"])], last_numbers.get(result["name"], 0)
        # A kept or adopted result has no attempt in this job.
        if any(attempt.number == number for attempt in attempts) and not any(
            attempt.number >= number and is_output_of(result, attempt) for attempt in attempts
        ):
            yield Violation("wrong_result", f"attempt {number} of {result['name']} committed, but the key has {result}")


def check_cleanup(bucket_history: BucketHistory, job: Job) -> Iterator[Violation]:
    ages = bucket_history.list_leftover_ages(job)
    scans = bucket_history.records["leftovers", job.name]
    if ages and (ages[-1][0] > CLEANUP_SECONDS or scans[-1]["leftovers"]):
        yield Violation("leak", f"{ages[-1][0]:.1f} s after the job's end, the bucket had {ages[-1][1]}")
    if job.outcome and not job.is_held() and not scans:
        yield Violation("incomplete_history", "the bucket was not scanned after the job's end")


def check_unchanged_resume(bucket_history: BucketHistory, job: Job) -> Iterator[Violation]:
    """No key changes after a job has finished, and a resume then starts no attempt, not even an import."""
    if not job.name.endswith(".unchanged.") or job.outcome is None:
        return
    assert job.resume and job.previous and job.previous.outcome
    if job.resume["results"] != job.previous.outcome["results"]:
        yield Violation("wrong_result", f"a key changed after {job.previous.name} had finished")
    status = bucket_history.records["status", job.name][-1]["status"]
    if (status["state"], status["attempt_count"], status["bytes_exported"]) != ("finished", 0, 0):
        yield Violation("needless_rerun", f"an unchanged resume has the status {status}")


def check_bucket_history(bucket_history: BucketHistory) -> list[Violation]:
    """No task has a spare retry, so an outage that uses one fails its job, which check_outcome reports."""
    history = bucket_history.history
    violations = [] if history.jobs else [Violation("incomplete_history", "no job was submitted")]
    for job in history.jobs.values():
        checks = (check_outcome, check_inputs, check_attempts, check_processes, check_resume, check_hold)
        bucket_checks = (check_commits, check_cleanup, check_unchanged_resume)
        found = [violation for check in checks for violation in check(history, job)]
        found += [violation for check in bucket_checks for violation in check(bucket_history, job)]
        violations += [Violation(kind, f"{job.name}: {message}") for kind, message in found]
    for status in (rival["status"] for rival in bucket_history.records["rival", ""]):
        if status["state"] != "finished" and not any("has taken over" in error for error in status["errors"]):
            violations.append(Violation("unexpected_end", f"a job of the other cluster has the status {status}"))
    return [*violations, *check_directories(history)]


def summarize_bucket_history(bucket_history: BucketHistory, violations: list[Violation]) -> Record:
    history = bucket_history.history
    summary = summarize_history(history, violations)
    keys = ("job_counts", "result_count", "attempt_count", "rerun_count", "fault_counts", "violation_counts")
    statuses = [record["status"] for name in history.jobs for record in bucket_history.records["status", name]]
    ages = (age for job in history.jobs.values() for age, _ in bucket_history.list_leftover_ages(job))
    commit_counts = Counter(
        (job.name, commit["name"])
        for job in history.jobs.values()
        for commit in bucket_history.records["commit", job.name]
        if commit["name"] in job.list_results()
    )
    return {key: summary[key] for key in keys} | {
        "outage_counts": Counter(outage["target"] for outage in bucket_history.records["outage", ""]),
        "takeover_count": sum(rival["status"]["state"] == "failed" for rival in bucket_history.records["rival", ""]),
        "observed_result_count": len(commit_counts),
        "recommitted_result_count": sum(count > 1 for count in commit_counts.values()),
        "bytes_spilled": sum(status["bytes_spilled"] for status in statuses),
        "max_cleanup_seconds": round(max(ages, default=0), 1),
    }
