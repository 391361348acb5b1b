"""Checks hold_on_failure against docs/resume.md. The other checks cover the bytes that a takeover yields."""

from collections.abc import Iterator

from check_resume import add_descendants, find_nondeterministic_tasks, is_current
from history import History, Job, Violation, get_producer
from reruns import RerunJudge


def check_hold(history: History, job: Job) -> Iterator[Violation]:
    """A held job runs nothing, not even to recompute a lost output."""
    if job.outcome and job.is_held():
        for attempt in job.list_attempts():
            time = attempt.activity_times[-1]
            if time > job.outcome["time"] + history.lease and history.is_healthy(attempt.worker, time, time):
                yield Violation("needless_rerun", f"{attempt} ran at {time}, while its job was held")


def find_tasks_to_run(history: History, job: Job, held_job: Job) -> set[str]:
    """Returns the tasks that are changed or unfinished, and those that make what they need and was not held."""
    assert job.resume is not None and job.outcome is not None
    finished = {attempt.task for attempt in held_job.list_attempts() if attempt.exit_code == 0}
    unfinished = held_job.tasks.keys() - finished
    held_names = {name for task in unfinished for name in held_job.tasks[task]["inputs"]}

    def has_healthy_holder(name: str) -> bool:
        assert job.outcome is not None and held_job.outcome is not None
        # A worker that restarts on an old directory can bring a replica back after the job has ended.
        return any(
            not replica.is_cache_copy
            and replica.start <= job.outcome["time"]
            and history.is_healthy(replica.worker, replica.start, job.outcome["time"])
            and replica.last_seen > held_job.outcome["time"] - history.lease
            for replica in held_job.replicas.get(name, [])
        )

    has_losses = bool(history.find_losses(held_job.submit_time, job.outcome["time"]))
    current = {result["name"] for result in job.resume["results"] if is_current(job, result)}
    available = current | {name for name in held_names if not has_losses or has_healthy_holder(name)}
    tasks = {name for name, task in job.tasks.items() if task["lineage"] != held_job.tasks[name]["lineage"]}
    tasks |= unfinished | {get_producer(name) for name in set(job.list_results()) - current}
    # After a loss in the new job, an adopted task reruns under the same rule as one that ran in it. Its adopted
    # commit is attempt 1.
    judge = RerunJudge(history, job)
    reruns = [attempts[0] for attempts in job.attempts.values() if attempts and attempts[0].number > 1]
    tasks |= {attempt.task for attempt in reruns if judge.has_invalid_descendant(attempt)}
    nondeterministic_tasks = find_nondeterministic_tasks(job)
    while True:
        needed = {get_producer(name) for task in tasks for name in job.tasks[task]["inputs"] if name not in available}
        if not (added := (needed | add_descendants(job, tasks & nondeterministic_tasks)) & job.tasks.keys() - tasks):
            return tasks
        tasks |= added


def check_takeover(history: History, job: Job) -> Iterator[Violation]:
    held_job = job.previous
    if not (job.outcome and held_job and held_job.outcome and held_job.is_held()) or history.has_tight_disks:
        return
    if job.outcome["time"] < held_job.outcome["held_until"]:
        ran_tasks = {attempt.task for attempt in job.list_attempts()}
        for task in sorted(ran_tasks - find_tasks_to_run(history, job, held_job)):
            yield Violation("needless_rerun", f"{task} ran, although the held job had its outputs")
