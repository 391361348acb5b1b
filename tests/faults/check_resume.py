"""Checks `run --resume` against docs/resume.md, from the results that the client read before and after it."""

import re
from collections.abc import Iterator

from history import History, Job, Violation, get_producer
from logged_task import Record

UNREPRODUCED_ERROR = re.compile(r"task (\S+) failed: its outputs differ")


def list_unreproduced_tasks(job: Job) -> list[str]:
    """Returns the tasks that failed because their outputs differ from those that kept results were made from."""
    return UNREPRODUCED_ERROR.findall(str(job.outcome["errors"])) if job.outcome and job.resume else []


def is_current(job: Job, result: Record) -> bool:
    return (
        job.resume is not None and not result["errors"] and result["lineage"] == job.resume["lineages"][result["name"]]
    )


def list_previous_jobs(job: Job) -> list[Job]:
    return [job.previous, *list_previous_jobs(job.previous)] if job.previous else []


def find_nondeterministic_tasks(job: Job) -> set[str]:
    """Returns the tasks that an object of this workload has named in its `versions`."""
    jobs = [job, *list_previous_jobs(job)]
    results = (result for other in jobs if other.outcome for result in other.outcome["results"])
    reads = (attempt.read for other in jobs for attempt in other.list_attempts() if attempt.read)
    return {task for result in results for task in result["versions"]} | {
        task for read in reads for task in read["all_versions"]
    }


def add_descendants(job: Job, tasks: set[str]) -> set[str]:
    closure = set(tasks)
    for name, task in job.tasks.items():
        if any(get_producer(item) in closure for item in task["inputs"]):
            closure.add(name)
    return closure


def find_runnable_tasks(job: Job) -> set[str]:
    """Returns the tasks that a result needs which is not current, or is downstream of a change of outputs."""
    assert job.resume is not None
    current = {result["name"] for result in job.resume["results"] if is_current(job, result)}
    runnable = {get_producer(name) for name in set(job.list_results()) - current}
    # The outputs of these may have changed before, and then a resume expects them to change again.
    unstable = add_descendants(job, find_nondeterministic_tasks(job))
    if job.previous and not (job.previous.outcome and job.previous.outcome["state"] == "finished"):
        # The previous job may have changed outputs, or replaced only a part of the results that it had to.
        runnable |= find_runnable_tasks(job.previous)
    while True:
        changed = add_descendants(job, runnable & unstable)
        needed = {get_producer(item) for name in runnable for item in job.tasks[name]["inputs"] if item not in current}
        if not (added := (needed | changed) & job.tasks.keys() - runnable):
            return runnable
        runnable |= added


def check_resume(history: History, job: Job) -> Iterator[Violation]:
    if job.resume is None or job.outcome is None:
        return
    if job.outcome["state"] == "finished":
        for result in job.outcome["results"]:
            if not result["errors"] and not is_current(job, result):
                yield Violation("wrong_result", f"{result['name']} is outdated")
    for task in sorted({attempt.task for attempt in job.list_attempts()} - find_runnable_tasks(job)):
        yield Violation("needless_rerun", f"{task} ran, although every result that needs it was current")
    for task in list_unreproduced_tasks(job):
        if task not in find_nondeterministic_tasks(job):
            yield Violation("unexpected_end", f"the deterministic task {task} did not reproduce its outputs")
        # A killed client may not have noted the failure in the manifest.
        if job.previous and not job.previous.is_cancelled and task in list_unreproduced_tasks(job.previous):
            yield Violation("unexpected_end", f"{task} did not reproduce its outputs in two successive resumes")
