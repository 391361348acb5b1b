"""Checks what the workers' directories held against docs/guarantees.md and docs/workers.md."""

import itertools
import math
import re
from collections.abc import Iterator

from history import DELAY_KINDS, SCHEDULER, SILENCE_KINDS, History, Job, Violation, get_producer
from logged_task import Record

CLEANUP_SECONDS = 30
# From the commit of an intermediate's last consumer to its deletion.
DELETE_SECONDS = 10
# An object with more consumers may count as widely read, and keep two copies for reruns.
MAX_INTERMEDIATE_CONSUMER_COUNT = 8
# The length of the third suspension of a worker whose downloads fail.
SUSPENSION_LEASE_COUNT = 6
MISSING_INPUT_ERROR = re.compile(r"(\S+) (?:is needed and )?has replica_count=0")
# Control messages: a share of the objects' bytes that is far below one copy, and an allowance per task.
CONTROL_BYTES_SHARE = 0.1
CONTROL_BYTES_PER_TASK = 16_000


def is_input_lost(history: History, job: Job, name: str) -> bool:
    """Returns whether two holders of `name` had faults, and no healthy worker was the last to hold it."""
    end = job.outcome["time"] if job.outcome else math.inf
    # A worker that restarts on an old directory can bring a replica back after the job has ended.
    replicas = [item for item in job.replicas.get(name, []) if item.start <= end]
    healthy = [item for item in replicas if history.is_healthy(item.worker, item.start, min(item.end, end))]
    faulty = [item for item in replicas if item not in healthy]
    destroyed = {fault.target for fault in history.find_destructions(job.submit_time, end)}
    fault_times = [
        fault.start for item in faulty for fault in history.find_faults(item.start, min(item.end, end), item.worker)
    ]
    has_survivor = not destroyed and any(item.last_seen > max(fault_times, default=math.inf) for item in healthy)
    return len({item.worker for item in faulty} | destroyed) >= 2 and not has_survivor


def check_second_copies(history: History, job: Job) -> Iterator[Violation]:
    """What cannot be recomputed is durable on two workers before its first consumer starts."""
    unscanned = {fault.target for fault in history.find_destructions(job.submit_time, math.inf)} - history.scans.keys()
    workers = [worker for worker, scans in history.scans.items() if scans[0]["time"] < job.submit_time - history.lease]
    for name in list(job.consumers):
        start = min((attempt.start for attempt in job.list_consumer_attempts(name)), default=math.inf)
        end = start + history.lease / 2
        # A scan can miss a replica that a loss or the end of its use removes.
        is_observable = any(attempt.end > end and attempt.read for attempt in job.list_attempts())
        if job.can_recompute(name) or not is_observable or history.find_losses(job.submit_time, end):
            continue
        holders = {replica.worker for replica in job.replicas.get(name, []) if replica.last_unsynced <= end}
        is_kept = any(replica.start <= end < replica.last_seen for replica in job.replicas.get(name, []))
        if len(holders) < 2 and is_kept and sum(history.is_healthy(item, start, end) for item in workers) >= 2:
            message = f"a consumer of {name} started at {start}, with durable copies only on {sorted(holders)}"
            if unscanned:
                yield Violation("incomplete_history", f"{message}; the scans of {unscanned} are missing")
            else:
                yield Violation("single_copy", message)


def check_durable_copies(history: History, job: Job) -> Iterator[Violation]:
    """Without a fault of a holder, an object that a consumer has yet to read is never left with only cache copies."""
    for name, replicas in job.replicas.items():
        durable_end = max((item.end for item in replicas if item.last_unsynced < math.inf), default=math.inf)
        starts = [item.start for item in job.list_consumer_attempts(name) if item.number == 1]
        if (
            durable_end + history.clock_tolerance < max(starts, default=0)
            and len(job.attempts[get_producer(name)]) <= 1
            and any(item.start < durable_end and max(starts) < item.last_seen for item in replicas)
            and all(history.is_healthy(item.worker, item.start, durable_end) for item in replicas)
            and not history.find_destructions(job.submit_time, math.inf)
        ):
            yield Violation("no_durable_copy", f"{name} had only cache copies from {durable_end} to {max(starts)}")


def find_commit_time(job: Job, task: str) -> float:
    """Returns when a consumer showed, by starting, that the last attempt of `task` had committed."""
    end = job.attempts[task][-1].end if job.attempts[task] else math.inf
    outputs = (name for name in list(job.consumers) if get_producer(name) == task)
    starts = (attempt.start for name in outputs for attempt in job.list_consumer_attempts(name))
    return min((start for start in starts if start > end), default=math.inf)


def list_descendants(job: Job, name: str) -> set[str]:
    """Returns the tasks that read the object `name`, directly or through other tasks."""
    descendants = set(job.consumers[name])
    for task_name, task in job.tasks.items():
        if any(get_producer(input_name) in descendants for input_name in task["inputs"]):
            descendants.add(task_name)
    return descendants


def list_rollback_periods(job: Job, task: str) -> Iterator[tuple[float, float]]:
    """Yields the periods from the end of a rerun that changed an ancestor's output until `task` has committed again."""
    versions = (attempt.read["versions"] for attempt in job.attempts[task] if attempt.read)
    for old_versions, new_versions in itertools.pairwise(versions):
        for ancestor, number in old_versions.items() - new_versions.items():
            rerun_ends = (attempt.end for attempt in job.attempts[ancestor] if attempt.number > number)
            yield min(rerun_ends, default=-math.inf), find_commit_time(job, task)


def find_release_time(job: Job, name: str) -> float:
    """Returns when the last consumer of `name` committed. The output of a rerun is released only once no rollback can
    need it: that of a descendant or, from the producer's second rerun on, any rollback.
    """
    release_time = max(find_commit_time(job, task) for task in job.consumers[name])
    attempts = job.attempts[get_producer(name)]
    failure_count = sum(bool(attempt.exit_code) for attempt in attempts)
    rerun_count = max((attempt.number for attempt in attempts), default=1) - failure_count - 1
    if rerun_count > 0:
        tasks = job.tasks if rerun_count > 1 else list_descendants(job, name)
        for start, end in sorted(period for task in tasks for period in list_rollback_periods(job, task)):
            if start <= release_time < end:
                release_time = end
    return release_time


def check_deletes(history: History, job: Job) -> Iterator[Violation]:
    """An intermediate goes soon after its release."""
    if job.outcome is None or job.outcome["state"] != "finished":
        return
    for name in job.replicas.keys() & job.consumers.keys() - set(job.list_results()):
        replicas = [replica for replica in job.replicas[name] if replica.last_seen - replica.start > DELETE_SECONDS]
        if (
            not replicas
            or not job.can_recompute(name)
            or not 0 < len(job.consumers[name]) <= MAX_INTERMEDIATE_CONSUMER_COUNT
        ):
            continue
        release_time = find_release_time(job, name)
        deadline = release_time + DELETE_SECONDS
        for replica in (replica for replica in replicas if replica.start < release_time < deadline < replica.last_seen):
            if all(history.is_healthy(target, release_time, deadline) for target in (SCHEDULER, replica.worker)):
                yield Violation(
                    "late_delete", f"{replica.worker} held {name} from {release_time} to {replica.last_seen}"
                )


def check_returns(history: History) -> Iterator[Violation]:
    """A worker that was killed or lost its lease deletes the jobs that ended meanwhile before it starts a task."""
    end_times = list_end_times(history)
    for attempt in (attempt for job in history.jobs.values() for attempt in job.list_attempts()):
        for entry in (entry for entry in attempt.job_entries if end_times.get(entry, math.inf) < attempt.start):
            for fault in history.find_faults(end_times[entry] + history.clock_tolerance, attempt.start, attempt.worker):
                # A shorter silence keeps the lease, and a later handshake may be in flight when the job ends.
                is_lapsed = fault.kind not in DELAY_KINDS and fault.end - fault.start > 1.5 * history.lease
                latest_end = fault.end - 1 if fault.kind == "kill" else fault.start + history.lease / 2
                if (fault.kind == "kill" or is_lapsed) and end_times[entry] < latest_end < fault.end < attempt.start:
                    yield Violation("leak", f"{attempt} started after a {fault.kind} while jobs/{entry} existed")


def list_end_times(history: History) -> dict[str, float]:
    """Returns the times at which clients saw the jobs end, by entry of jobs/."""
    return {str(job.outcome["id"]): job.end_time for job in history.jobs.values() if job.outcome}


def check_scans(history: History, worker: str, scans: list[Record]) -> Iterator[Violation]:
    end_times = list_end_times(history)
    leaks: dict[str, int] = {}
    for scan in scans:
        since = scan["time"] - CLEANUP_SECONDS
        late = {entry: size for entry, size in scan["jobs"].items() if end_times.get(entry, math.inf) < since}
        faults = (fault for target in (worker, SCHEDULER) for fault in history.find_faults(since, scan["time"], target))
        if late and all(fault.kind == "slow" for fault in faults):
            leaks |= late
    if all(fault.kind in DELAY_KINDS for fault in history.find_faults(math.inf, math.inf, worker)):
        leaks |= scans[-1]["jobs"]
    yield from (Violation("leak", f"{worker} kept {size} bytes in jobs/{entry}") for entry, size in leaks.items())
    for scan in scans:
        if (size := sum(scan["jobs"].values())) > (scan["limit_bytes"] or math.inf):
            yield Violation("disk_limit", f"{worker} had {size} bytes at {scan['time']}, over {scan['limit_bytes']}")


def list_usable_peers(history: History, worker: str, start: float, end: float) -> list[str]:
    """Returns the other workers on which the scheduler could certainly rely from `start` to `end`."""
    # A partition between workers can make the scheduler suspend its healthy end.
    recent_faults = history.find_faults(start - SUSPENSION_LEASE_COUNT * history.lease, end)
    may_be_suspended = any(fault.kind == "partition" and fault.target != SCHEDULER for fault in recent_faults)
    # After its own silence, the scheduler hears the workers one after another.
    scheduler_faults = history.find_faults(start - history.lease, end, SCHEDULER)
    if may_be_suspended or any(fault.kind in SILENCE_KINDS for fault in scheduler_faults):
        return []
    return [peer for peer in history.scans if peer != worker and history.is_healthy(peer, start, end)]


def has_unmovable_copy(history: History, worker: str, start: float, end: float) -> bool:
    """Returns whether `worker` had an irreplaceable object at `end` that two peers could not hold since `start`."""
    peers = set(list_usable_peers(history, worker, start, end))
    free_peers = {peer for peer in peers if not history.has_tight_disk(peer)}
    for job in (job for job in history.jobs.values() if job.end_time >= start):
        for name, replicas in job.replicas.items():
            if any(item.worker == worker and item.last_absent < end <= item.last_seen for item in replicas):
                durable = (item for item in replicas if max(item.start, item.last_unsynced) < start)
                holders = peers & {item.worker for item in durable if item.last_seen >= end}
                if len(free_peers | holders) < 2 and not job.can_recompute(name):
                    return True
    return False


def check_drains(history: History, worker: str, scans: list[Record]) -> Iterator[Violation]:
    """A drain ends with exit code 0 and an empty directory.

    Another fault may delay it past its timeout, or leave no peer for the second copy of an irreplaceable object. The
    worker then keeps its files.
    """
    for scan in (scan for scan in scans if scan["exit_code"] is not None):
        time, exit_code = scan["time"], scan["exit_code"]
        drains = [fault for fault in history.find_faults(time, time, worker) if fault.kind == "drain"]
        is_delayed = any(len(history.find_faults(drain.start, time)) > 1 for drain in drains)
        may_keep_files = is_delayed and any(has_unmovable_copy(history, worker, drain.start, time) for drain in drains)
        if not (not scan["jobs"] or may_keep_files if exit_code == 0 else exit_code == 1 and is_delayed):
            yield Violation("failed_drain", f"{worker} exited at {time} with exit_code={exit_code} jobs={scan['jobs']}")


def check_scheduler_traffic(history: History) -> Iterator[Violation]:
    jobs = history.jobs.values()
    object_bytes = sum(replicas[0].size_bytes for job in jobs for replicas in job.replicas.values())
    max_bytes = CONTROL_BYTES_SHARE * object_bytes + CONTROL_BYTES_PER_TASK * sum(len(job.tasks) for job in jobs)
    if (received_bytes := history.count_scheduler_bytes()) > max_bytes:
        yield Violation("scheduler_traffic", f"received_bytes={received_bytes} for object_bytes={object_bytes}")


def check_directories(history: History) -> Iterator[Violation]:
    workers = {attempt.worker for job in history.jobs.values() for attempt in job.list_attempts()}
    for worker in sorted(workers - set(history.scans)):
        yield Violation("incomplete_history", f"{worker} has no directory scan")
    for worker, scans in history.scans.items():
        yield from check_scans(history, worker, scans)
        yield from check_drains(history, worker, scans)
    yield from check_returns(history)
    yield from check_scheduler_traffic(history)
