"""Decides from the fault log, the task logs and the directory scans whether the promises allow a task to run again."""

from collections import defaultdict

from history import LOSS_KINDS, SCHEDULER, Attempt, Fault, History, Job, Replica, get_producer


class RerunJudge:
    """A scan can miss a short-lived replica, so the worker of a producer always counts as a holder of its outputs."""

    def __init__(self, history: History, job: Job) -> None:
        self._history = history
        self._job = job
        self._consumers = defaultdict(set)  # By task.
        self._outputs = defaultdict(set)  # By task: those that are read or delivered.
        for name in [*job.consumers, *job.list_results()]:
            self._outputs[get_producer(name)].add(name)
            self._consumers[get_producer(name)].update(job.consumers[name])

    def is_justified(self, previous: Attempt, rerun: Attempt) -> bool:
        if previous.exit_code == 1:
            return True
        if self._has_other_inputs(previous, rerun) or self._may_be_invalid(previous, rerun.start):
            return True
        return self.has_invalid_descendant(rerun)

    def has_invalid_descendant(self, rerun: Attempt) -> bool:
        """Returns whether a finished descendant must rerun, and may need outputs that were deleted after their use."""
        pending, visited = list(self._consumers[rerun.task]), set()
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
        # A worker that returns from a fault may take a lease to learn of it.
        start = attempt.start - history.lease
        own_losses = self._find_losses(start, time, attempt.worker)
        if not self._has_committed(attempt):
            is_drained = any(
                fault.kind == "drain" for fault in history.find_faults(attempt.start, time, attempt.worker)
            )
            if history.may_outgrow_disk(self._job, attempt) or is_drained and attempt.exit_code is None:
                return True
            if any(attempt.end >= self._get_commit_horizon(loss.start, time) for loss in own_losses):
                return True
        for name in self._outputs[attempt.task]:
            losses = own_losses + [
                loss
                for replica in self._job.replicas.get(name, [])
                for loss in self._find_losses(replica.start - history.lease, min(replica.end, time), replica.worker)
            ]
            losses += history.find_destructions(start, time)
            if any(self._was_lost(attempt, name, loss, time) for loss in losses):
                return True
        return False

    def _find_losses(self, start: float, end: float, worker: str) -> list[Fault]:
        """Includes the drains that ended at their timeout, and no silence that is under half a lease old at `end`."""
        history = self._history
        losses = history.find_losses(start, end, worker)
        silence_start = end - history.lease / 2
        if history.is_healthy(worker, silence_start, silence_start):
            losses = [loss for loss in losses if loss.kind in LOSS_KINDS or loss.start < silence_start]
        for drain in (fault for fault in history.find_faults(start, end, worker) if fault.kind == "drain"):
            first, last = (history.find_scan_index(worker, time) for time in (drain.start, drain.end))
            if any(scan["exit_code"] for scan in history.scans.get(worker, [])[first:last]):
                losses.append(drain)
        return losses

    def _list_replicas(self, attempt: Attempt, name: str) -> list[Replica]:
        replicas = self._job.replicas.get(name, [])
        checksums = {replica.checksum for replica in replicas if replica.attempt_number == attempt.number}
        return [replica for replica in replicas if replica.checksum in checksums]

    def _has_committed(self, attempt: Attempt) -> bool:
        """Only the outputs of a task with rerun=never leave their worker before the commit."""
        return self._job.tasks[attempt.task]["rerun"] != "never" and any(
            replica.attempt_number == attempt.number and replica.worker != attempt.worker
            for name in self._outputs[attempt.task]
            for replica in self._job.replicas.get(name, [])
        )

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

    def _was_lost(self, attempt: Attempt, name: str, loss: Fault, time: float) -> bool:
        """Returns whether the output `name` was needed at `loss`, and no healthy worker held it from then to `time`."""
        for replica in self._list_replicas(attempt, name):
            is_kept = replica.start < loss.start and time < replica.last_seen
            if is_kept and self._history.is_healthy(replica.worker, replica.start, time):
                return False
        horizon = self._get_commit_horizon(loss.start, time)
        return name in self._job.list_results() or any(
            not any(
                other.exit_code == 0 and attempt.end < other.end < horizon for other in self._job.attempts[consumer]
            )
            for consumer in self._job.consumers[name]
        )

    def _get_commit_horizon(self, event_time: float, time: float) -> float:
        """Returns a time such that an attempt that ended earlier on a healthy worker had committed by `event_time`."""
        outages = self._history.find_faults(event_time - self._history.lease, time, SCHEDULER)
        return min([event_time, *(outage.start for outage in outages)]) - self._history.lease

    def _has_unlogged_attempt(self, task: str, time: float) -> bool:
        if not self._history.find_destructions(self._job.submit_time, time):
            return False
        attempts = self._job.attempts[task]
        return not attempts or attempts[-1].number != len(attempts)
