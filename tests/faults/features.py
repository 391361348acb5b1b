"""Finds evidence, in the task logs and the directory scans, that each mechanism was used while a fault was active.

Each function yields one time interval per use.
"""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Iterator

from check_resume import is_current, list_previous_jobs
from history import SCHEDULER, SILENCE_KINDS, History, Job, Replica, get_producer
from logged_task import DIRECTORY_SUFFIX

Interval = tuple[float, float]

# Smaller objects are lost in the other traffic of their holders.
MIN_BROADCAST_BYTES = 1_000_000


def count_sent_bytes(history: History, replica: Replica, end: float) -> float:
    """Returns an upper bound of the bytes that the worker sent between the completion of `replica` and `end`."""
    scans = history.scans[replica.worker]
    first = history.find_scan_index(replica.worker, replica.last_absent) + 1
    last = history.find_scan_index(replica.worker, end)
    if replica.last_absent == -math.inf or last == len(scans):
        return math.inf
    if last < first:
        return 0
    sent_bytes: int = scans[last]["sent_bytes"] - scans[first - 1]["sent_bytes"]
    return sent_bytes if sent_bytes >= 0 else math.inf  # A reboot resets the counter.


def find_relays(history: History, job: Job) -> Iterator[Interval]:
    """Workers received a copy more than the holders of complete replicas sent, so partial replicas were served."""
    for name, replicas in job.replicas.items():
        if replicas[0].size_bytes < MIN_BROADCAST_BYTES or get_producer(name) not in job.tasks:
            continue
        if len(attempts := job.attempts[get_producer(name)]) != 1 or attempts[0].number != 1:
            continue
        for end in sorted(replica.start for replica in replicas):
            receiver_count = sum(replica.start <= end for replica in replicas) - 1
            sent_bytes = sum(count_sent_bytes(history, item, end + history.clock_tolerance) for item in replicas)
            if (receiver_count - 1) * replicas[0].size_bytes > sent_bytes:
                yield attempts[0].end, end
                break


def list_copies(job: Job) -> Iterator[tuple[str, Replica]]:
    """Yields the replicas of remakable intermediates on workers that did not run their producer."""
    results = job.list_results()
    for name, replicas in job.replicas.items():
        if job.can_recompute(name) and job.consumers[name] and name not in results:
            producers = {attempt.worker for attempt in job.attempts[get_producer(name)]}
            yield from ((name, replica) for replica in replicas if producers and replica.worker not in producers)


def find_prefetches(history: History, job: Job) -> Iterator[Interval]:
    """An input reached the worker of its only consumer before another of that consumer's producers had ended."""
    for name, replica in list_copies(job):
        if len(job.consumers[name]) == 1 and replica.worker in {
            item.worker for item in job.list_consumer_attempts(name)
        }:
            producers = (job.attempts[get_producer(item)] for item in job.tasks[job.consumers[name][0]]["inputs"])
            if any(
                attempts and replica.start + history.lease / 10 < attempts[0].end < math.inf for attempts in producers
            ):
                yield replica.start, replica.start


def find_second_copies(history: History, job: Job) -> Iterator[Interval]:
    """Without a drain, an intermediate reached a further worker after the last start of any of its consumers."""
    for name, replica in list_copies(job):
        starts = [job.attempts[task][-1].start if job.attempts[task] else math.inf for task in job.consumers[name]]
        has_drain = any(fault.kind == "drain" for fault in history.find_faults(min(starts), replica.start))
        if not has_drain and max(starts) + history.lease / 10 < replica.last_absent:
            yield replica.start, replica.start


def find_restored_copies(history: History, job: Job) -> Iterator[Interval]:
    """What cannot be recomputed reached a worker that ran no consumer of it, while an earlier holder was lost."""
    for name, replicas in job.replicas.items():
        consumers = {attempt.worker for attempt in job.list_consumer_attempts(name)}
        for replica in (item for item in replicas if not job.can_recompute(name) and item.worker not in consumers):
            holders = {item.worker for item in replicas if item.start < replica.start - history.lease}
            if any(loss.target in holders for loss in history.find_losses(replica.start, replica.start)):
                yield replica.start, replica.start


def find_evictions(history: History, job: Job) -> Iterator[Interval]:
    """A healthy worker with a half-full disk deleted a replica that another kept, before a consumer's first attempt."""
    for name, replicas in job.replicas.items():
        starts = [attempt.start for attempt in job.list_consumer_attempts(name) if attempt.number == 1]
        for replica in (item for item in replicas if item.end + history.clock_tolerance < max(starts, default=0)):
            others = (item for item in replicas if item.checksum == replica.checksum)
            if (
                any(item.start <= replica.end and item.end > max(starts) for item in others)
                and history.is_healthy(replica.worker, replica.start, replica.end)
                and history.is_disk_half_full(replica.worker, replica.end - history.lease, replica.end)
            ):
                yield replica.end, replica.end


def find_cache_copies(job: Job, is_promoted: bool) -> Iterator[Interval]:
    """A download stayed unsynced, or was synced only after a scan had seen it unsynced."""
    for replica in (item for items in job.replicas.values() for item in items if item.is_cache_copy):
        if is_promoted and replica.start <= replica.last_unsynced < math.inf:
            yield replica.last_unsynced, replica.last_unsynced
        elif not is_promoted and replica.last_unsynced == math.inf:
            yield replica.start, replica.start


def find_early_recomputations(history: History, job: Job) -> Iterator[Interval]:
    """A finished task started again, on the same inputs, while its worker was silent and not yet lost."""
    for previous, rerun in (pair for attempts in job.attempts.values() for pair in itertools.pairwise(attempts)):
        if (
            previous.exit_code == 0
            and previous.read
            and rerun.read
            and previous.read["versions"] == rerun.read["versions"]
        ):
            for fault in history.find_faults(rerun.start, rerun.start, previous.worker):
                if fault.kind in SILENCE_KINDS and history.lease / 2 < rerun.start - fault.start < history.lease:
                    yield rerun.start, rerun.start


def count_failovers(history: History) -> int:
    """Returns how often another member answered after a fault of the leader."""
    return sum(
        old["member"] != new["member"] and bool(history.find_faults(old["start"], new["time"], SCHEDULER))
        for old, new in itertools.pairwise(history.answers)
    )


def find_drain_moves(history: History, job: Job) -> Iterator[Interval]:
    """The only copy of an object moved off a draining worker, during another fault."""
    for drain in history.find_faults(job.submit_time, job.outcome["time"] if job.outcome else math.inf):
        if drain.kind != "drain" or not has_active_fault(history, drain.start, drain.end):
            continue
        for replicas in job.replicas.values():
            before, after = (
                {item.worker for item in replicas if item.start <= time < item.end}
                for time in (drain.start, min(drain.end, drain.start + history.lease))
            )
            if before == {drain.target} and after and drain.target not in after:
                yield drain.start, drain.end


def find_directory_reads(job: Job, is_file: bool) -> Iterator[Interval]:
    """A task read a directory, from [files] or from a task on another worker."""
    for name in [name for name in job.consumers if name.endswith(DIRECTORY_SUFFIX)]:
        producers = {attempt.worker for attempt in job.attempts[get_producer(name)]}
        if name.startswith("files/") if is_file else producers:
            attempts = job.list_consumer_attempts(name)
            yield from ((item.start, item.start) for item in attempts if item.read and item.worker not in producers)


def list_resume_features(job: Job) -> set[str]:
    """Returns what the finished resume `job` has repaired or reused."""
    if job.resume is None or job.previous is None or job.outcome is None or job.outcome["state"] != "finished":
        return set()
    results = job.resume["results"]
    outcomes = [other.outcome for other in list_previous_jobs(job) if other.outcome]
    delivered = {result["name"] for outcome in outcomes for result in outcome["results"]}
    is_present = {
        "resume_missing": delivered - {result["name"] for result in results},
        "resume_corrupt": any(result["errors"] for result in results),
        "resume_outdated": any(not result["errors"] and not is_current(job, result) for result in results),
        "resume_interrupted": outcomes[0]["state"] == "cancelled" and job.previous.list_attempts(),
        "resume_upload": any(name in job.replicas and not job.attempts[get_producer(name)] for name in delivered),
    }
    return {feature for feature, value in is_present.items() if value}


def find_deliveries(job: Job, is_selected: bool) -> Iterator[Interval]:
    if is_selected and job.outcome is not None and job.outcome["state"] == "finished":
        yield job.submit_time, job.outcome["time"]


def make_resume_finder(feature: str) -> Callable[[History, Job], Iterator[Interval]]:
    return lambda _, job: find_deliveries(job, feature in list_resume_features(job))


FINDERS: dict[str, Callable[[History, Job], Iterator[Interval]]] = {
    "relayed_broadcast": find_relays,
    "prefetch": find_prefetches,
    "second_copy": find_second_copies,
    "restored_copy": find_restored_copies,
    "eviction": find_evictions,
    "cache_copy": lambda _, job: find_cache_copies(job, is_promoted=False),
    "promoted_copy": lambda _, job: find_cache_copies(job, is_promoted=True),
    "early_recomputation": find_early_recomputations,
    "drain_move": find_drain_moves,
    "directory_file": lambda _, job: find_directory_reads(job, is_file=True),
    "directory_output": lambda _, job: find_directory_reads(job, is_file=False),
    "directory_result": lambda _, job: find_deliveries(
        job, any(name.endswith(DIRECTORY_SUFFIX) and job.attempts[get_producer(name)] for name in job.list_results())
    ),
    **{
        f"resume_{kind}": make_resume_finder(f"resume_{kind}")
        for kind in ("missing", "corrupt", "outdated", "interrupted", "upload")
    },
}


def has_active_fault(history: History, start: float, end: float) -> bool:
    """A drain is no fault here, and a target that never returns counts for two leases."""
    faults = (fault for fault in history.find_faults(start, end) if fault.kind != "drain")
    return any(fault.end < math.inf or start <= fault.start + 2 * history.lease for fault in faults)


def count_features(history: History) -> Counter[str]:
    """Returns the number of uses under faults for every key of FINDERS, and for a group that of failovers."""
    counts: Counter[str] = Counter()
    for feature, find_uses in FINDERS.items():
        intervals = (interval for job in history.jobs.values() for interval in find_uses(history, job))
        counts[feature] = sum(has_active_fault(history, *interval) for interval in intervals)
    if history.answers:
        counts["failover"] = count_failovers(history)
    return counts
