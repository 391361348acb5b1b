"""Decides from the fault log and the task logs whether the promises allow a task to run again."""

import math
from collections import defaultdict

from history import SCHEDULER, Attempt, Fault, History, Job


class RerunJudge:
    """Replica locations are not observable, so this assumes that an output's only copy is on its producer's worker."""

    def __init__(self, history: History, job: Job) -> None:
        self._history = history
        self._job = job
        self._consumers = defaultdict(set)
        for name, task in job.tasks.items():
            for input_name in task["inputs"]:
                self._consumers[input_name.rpartition("/")[0]].add(name)

    def is_justified(self, previous: Attempt, rerun: Attempt) -> bool:
        if previous.exit_code == 1:
            return True
        if self._has_other_inputs(previous, rerun) or self._may_be_invalid(previous, rerun.start):
            return True
        # The outputs were deleted after their last use, and a finished descendant needs them for its own rerun.
        pending, visited = list(self._consumers[previous.task]), set()
        while pending:
            task = pending.pop()
            if task in visited:
                continue
            visited.add(task)
            if self._has_unlogged_attempt(task, rerun.start):
                return True
            attempts = [attempt for attempt in self._job.attempts[task] if attempt.start < rerun.start]
            successes = [attempt for attempt in attempts if attempt.exit_code == 0]
            if successes:
                if self._may_be_invalid(successes[-1], rerun.start):
                    return True
                pending += self._consumers[task]
        return False

    def _has_other_inputs(self, previous: Attempt, rerun: Attempt) -> bool:
        return bool(previous.read and rerun.read and previous.read["versions"] != rerun.read["versions"])

    def _may_be_invalid(self, attempt: Attempt, time: float) -> bool:
        """Returns whether by `time` the attempt's inputs were superseded, or it or its needed outputs were lost."""
        history = self._history
        if self._may_be_stale(attempt, time):
            return True
        # An attempt that outgrows the free space starts again, and a spare copy is evicted.
        if history.has_disk_pressure(attempt.worker, attempt.start - history.lease, time + history.lease):
            return True
        # A worker that returns from a fault may take a lease to learn of it.
        losses = history.find_losses(attempt.start - history.lease, time, attempt.worker)
        for drain in history.find_faults(attempt.start, time, attempt.worker):
            if drain.kind == "drain":
                if attempt.exit_code is None:
                    return True
                losses += history.find_losses(drain.start, time)
        return any(self._was_needed(attempt, loss, time) for loss in losses)

    def _may_be_stale(self, attempt: Attempt, time: float) -> bool:
        if attempt.read is None:  # It was killed at its start, so any direct producer may be the cause.
            producers = [task for task, consumers in self._consumers.items() if attempt.task in consumers]
            return any(len(self._job.attempts[producer]) > 1 for producer in producers)
        for task, number in (attempt.read["versions"] | attempt.read["attempts"]).items():
            if self._has_unlogged_attempt(task, time):
                return True
            for newer in self._job.attempts[task]:
                if newer.number > number and newer.exit_code == 0 and newer.start < time:
                    is_uncommitted = attempt.end >= self._get_commit_horizon(newer.end, time)
                    if task in attempt.read["versions"] or is_uncommitted:
                        return True
        return False

    def _was_needed(self, attempt: Attempt, loss: Fault, time: float) -> bool:
        horizon = self._get_commit_horizon(loss.start, time)
        if attempt.end >= horizon or self._job.tasks[attempt.task]["results"]:
            return True
        return any(
            not any(
                other.exit_code == 0 and attempt.end < other.end < horizon for other in self._job.attempts[consumer]
            )
            for consumer in self._consumers[attempt.task]
        )

    def _get_commit_horizon(self, event_time: float, time: float) -> float:
        """Returns a time such that an attempt that ended earlier on a healthy worker had committed by `event_time`."""
        outages = self._history.find_faults(event_time - self._history.lease, time, SCHEDULER)
        return min([event_time, *(outage.start for outage in outages)]) - self._history.lease

    def _has_unlogged_attempt(self, task: str, time: float) -> bool:
        faults = self._history.find_faults(-math.inf, time)
        if not any(fault.kind == "destroy" and fault.start > self._job.submit_time for fault in faults):
            return False
        attempts = self._job.attempts[task]
        return not attempts or attempts[-1].number != len(attempts)
