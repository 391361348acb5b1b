"""Checks that disk use, descriptors, processes and memory stay level in a long run."""

import bisect
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator
from operator import itemgetter

from check_storage import list_end_times
from history import MEMBER_PREFIX, SCHEDULER, History, Violation

# The scheduler's memory and directory grow until it holds this many ended jobs; see docs/limits.md.
RETAINED_JOB_COUNT = 1000
WARM_UP_SHARE = 0.25
MIN_LEVEL_SECONDS = 300
FOLLOWER_COUNT = 2
GROWTH_FACTOR = 1.1
GROWTH_ALLOWANCES = {
    "descriptor_count": 8,
    "process_count": 4,
    "resident_bytes": 1 << 20,
    "disk_bytes": 1 << 20,
    "ended_job_bytes": 0,
}


def separate_roles(history: History) -> dict[tuple[str, str], list[tuple[float, int]]]:
    """Returns history.usage with the leader's samples under SCHEDULER, and each follower's under its own name.

    Only the leader answers probes. A member counts as the leader from its answer until another member's.
    """
    samples = defaultdict(list)
    for (name, resource), series in history.usage.items():
        if not name.startswith(MEMBER_PREFIX):
            samples[name, resource] = series
            continue
        for time, value in series:
            index = max(bisect.bisect(history.answers, time, key=itemgetter("time")) - 1, 0)
            is_leader = not history.answers or history.answers[index]["member"] == name
            bisect.insort(samples[SCHEDULER if is_leader else name, resource], (time, value))
    return samples


def collect_samples(history: History) -> dict[tuple[str, str], list[tuple[float, int]]]:
    """Adds the bytes of ended jobs to history.usage. Those of running jobs vary with the random load."""
    samples, end_times = separate_roles(history), list_end_times(history)
    for worker in {name for name, _ in history.usage} & history.scans.keys():
        samples[worker, "ended_job_bytes"] = [
            (
                scan["time"],
                sum(size for job, size in scan["jobs"].items() if end_times.get(job, math.inf) < scan["time"]),
            )
            for scan in history.scans[worker]
        ]
    return samples


def compute_levels(history: History) -> dict[tuple[str, str], tuple[float, float] | None]:
    return {key: compare_thirds(history, *key, samples) for key, samples in sorted(collect_samples(history).items())}


def compare_thirds(
    history: History, name: str, resource: str, samples: list[tuple[float, int]]
) -> tuple[float, float] | None:
    """Returns the medians of the first and the last third after the warm-up, or None if that period is too short."""
    start, end = samples[int(WARM_UP_SHARE * len(samples))][0], samples[-1][0]
    if name.startswith((SCHEDULER, MEMBER_PREFIX)) and resource.endswith("_bytes"):
        end_times = sorted(job.outcome["time"] for job in history.jobs.values() if job.outcome)
        start = max(start, end_times[RETAINED_JOB_COUNT] if len(end_times) > RETAINED_JOB_COUNT else math.inf)
    values = [value for time, value in samples if time >= start]
    if end - start < MIN_LEVEL_SECONDS or len(values) < 3:
        return None
    return statistics.median(values[: len(values) // 3]), statistics.median(values[-(len(values) // 3) :])


def check_usage(history: History, is_required: bool) -> Iterator[Violation]:
    if is_required and not history.usage:
        yield Violation("incomplete_history", "no resource use was sampled")
    follower_counts: Counter[str] = Counter()  # By resource. The third member may have led for the whole run.
    for (name, resource), levels in compute_levels(history).items():
        is_follower = name.startswith(MEMBER_PREFIX)
        if levels:
            follower_counts[resource] += is_follower
            if levels[1] > GROWTH_FACTOR * levels[0] + GROWTH_ALLOWANCES[resource]:
                yield Violation("growth", f"{resource} of {name} grew from {levels[0]} to {levels[1]}")
        elif is_required and not is_follower:
            yield Violation("incomplete_history", f"{resource} of {name} has under {MIN_LEVEL_SECONDS} s after warm-up")
    for resource in sorted({resource for name, resource in history.usage if name.startswith(MEMBER_PREFIX)}):
        if is_required and follower_counts[resource] < FOLLOWER_COUNT:
            yield Violation("incomplete_history", f"{resource} was judged for {follower_counts[resource]} followers")
