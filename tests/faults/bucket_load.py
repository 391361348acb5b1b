"""Runs random jobs from a bucket to a bucket, with no client attached, and records them for check_bucket.py."""

import argparse
import contextlib
import copy
import json
import random
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from botocore.exceptions import ClientError  # type: ignore[import]
from fault_cluster import FaultCluster
from harness import BINARY
from load import (
    HOLD_SECONDS,
    INVALIDATION_KINDS,
    Client,
    invalidate_results,
    read_results,
    record_client_event,
    record_outcome,
    record_submit,
)
from logged_task import DIRECTORY_SUFFIX, JOB_STRIDE, Record
from object_store import Bucket
from workload import Workload, generate_workload

POLL_SECONDS = 0.2
LIVE_STATES = ("running", "collecting")
# The share of further tasks that are nondeterministic, so that a loss often causes a rollback.
RANDOM_RATE = 0.3


def list_files(directory: Path) -> dict[str, Path]:
    return {str(path.relative_to(directory)): path for path in directory.rglob("*") if path.is_file()}


def list_visible_keys(bucket: Bucket, prefix: str) -> list[str]:
    return [key for key in bucket.list_keys(prefix) if not key.startswith(f"{prefix}.handoff/")]


def download_tree(bucket: Bucket, prefix: str, directory: Path) -> None:
    """Replaces `directory` by a copy of the keys below `prefix`, except .handoff/."""
    shutil.rmtree(directory, ignore_errors=True)
    for key in list_visible_keys(bucket, prefix):
        path = directory / key.removeprefix(prefix)
        with contextlib.suppress(ClientError):  # The key was deleted after the listing.
            content = bucket.get_object(key)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)


def upload_tree(bucket: Bucket, prefix: str, directory: Path) -> None:
    """The inverse of download_tree. It does not write a key that has the same bytes."""
    files, keys = list_files(directory), list_visible_keys(bucket, prefix)
    for key in (key for key in keys if key.removeprefix(prefix) not in files):
        bucket.delete_object(key)
    for name, path in files.items():
        if prefix + name not in keys or bucket.get_object(prefix + name) != path.read_bytes():
            bucket.put_object(prefix + name, path.read_bytes())


def list_leftovers(bucket: Bucket, prefix: str) -> list[str]:
    """Returns the keys in the store of the results location `prefix`, and the incomplete uploads below `prefix`.

    A client writes the probe, before there is a job.
    """
    keys = [key for key in bucket.list_keys(f"{prefix}.handoff/store/") if "/probe-" not in key]
    return keys + [f"an upload of {key}" for key in bucket.list_incomplete_uploads() if key.startswith(prefix)]


def get_results_prefix(workload: Workload) -> str:
    return f"results/{workload.name}/"


class BucketClient(Client):
    """`rival` is another cluster, whose live jobs lose their results URL to those of `cluster`."""

    def __init__(self, cluster: FaultCluster, rival: FaultCluster, bucket: Bucket, options: argparse.Namespace) -> None:
        super().__init__(BINARY, cluster.history_directory, options, cluster.environment)
        self._directory = cluster.directory
        self._rival = rival
        self._bucket = bucket
        self.finished_workloads: list[Workload] = []

    def generate_workload(self, name: str, generator: random.Random) -> Workload:
        options = self.options
        shape = (generator.getrandbits(32), options.group_count, options.max_bytes, options.max_seconds)
        workload = generate_workload(name, *shape, is_resumable=True)
        for task in (task for task in workload.tasks if generator.random() < RANDOM_RATE):
            workload.edit_command(task, is_random=True)
        return workload

    def _run_random_job(self, name: str, directory: Path) -> None:
        """Submits one workload until a job finishes, and again after it has invalidated some results."""
        generator = random.Random(name)
        workload = self.generate_workload(name, generator)
        if generator.random() < self.options.hold_rate:
            task = generator.choice(workload.tasks)
            workload.edit_command(task, failure_count=JOB_STRIDE)
            workload.hold_seconds = HOLD_SECONDS
            self.run_job(workload, "held")
            workload.edit_command(task, failure_count=0)
            workload.hold_seconds = 0
        elif generator.random() < self.options.rival_rate:
            with self._run_rival_job(generator, workload):
                status = self._submit_job(workload, "takeover")
            if not self._follow_job(workload, status):
                return
        for index in range(JOB_STRIDE):
            is_active = time.monotonic() < self._deadline
            is_cancelled = is_active and generator.random() < self.options.interrupt_rate
            state = self.run_job(workload, str(index), generator.uniform(0, 4) if is_cancelled else None)
            # A resume may fail once for each nondeterministic task. check_outcome judges the failures.
            if not state or state == "failed" and index > len(workload.tasks):
                return
            if state == "finished":
                if time.monotonic() >= self._deadline or generator.random() >= self.options.resume_rate:
                    return self.finished_workloads.append(workload)
                results_directory = self._download_results(workload)
                invalidate_results(generator, generator.sample(INVALIDATION_KINDS, 2), workload, results_directory)
                upload_tree(self._bucket, get_results_prefix(workload), results_directory)

    def run_job(self, workload: Workload, suffix: str, cancel_seconds: float | None = None) -> str:
        """Returns the job's last state, or "" after options.job_timeout."""
        return self._follow_job(workload, self._submit_job(workload, suffix), cancel_seconds)

    def _make_submit_arguments(self, workload: Workload, directory: Path) -> list[str]:
        """Writes the job into `directory`, and turns its [files] into imports."""
        job_file = workload.write_job(directory)
        prefix = f"sources/{directory.name}/{workload.name}/"
        upload_tree(self._bucket, prefix, directory / f"{workload.name}.files")
        first_line, task_lines = job_file.read_text().split("\n", 1)
        keys = json.loads(first_line)
        for name in keys["files"]:
            keys["files"][name] = f"{self._bucket.url}/{prefix}{name}{'/' if name.endswith(DIRECTORY_SUFFIX) else ''}"
        job_file.write_text(f"{json.dumps(keys)}\n{task_lines}")
        url = f"{self._bucket.url}/{get_results_prefix(workload)}"
        return ["submit", str(job_file), "--results", url, "--resume", "--ignore-env", "HISTORY_DIRECTORY"]

    def _download_results(self, workload: Workload) -> Path:
        directory = self._directory / f"{workload.name}.results"
        download_tree(self._bucket, get_results_prefix(workload), directory)
        return directory

    def _submit_job(self, workload: Workload, suffix: str) -> Record | None:
        workload.job_name = f"{workload.name}.{suffix}."
        arguments = self._make_submit_arguments(workload, self._directory)
        results = read_results(workload, self._download_results(workload))
        record_submit(self.history_directory, workload, {"results": results, "lineages": workload.compute_lineages()})
        deadline = time.monotonic() + self.options.job_timeout
        while (timeout := deadline - time.monotonic()) > 0:
            if status := self._run_command(timeout, *arguments):
                return dict(status)
            # A submit that fails may have created the job.
            while (jobs := self._run_command(timeout, "jobs", "--prefix", workload.job_name)) is None:
                if time.monotonic() > deadline:
                    return None
            if jobs:
                return dict(jobs[0])
        return None

    def _follow_job(self, workload: Workload, status: Record | None, cancel_seconds: float | None = None) -> str:
        """Only queries the scheduler, so the job makes no use of this client."""
        start = time.monotonic()
        deadline = start + self.options.job_timeout
        attempts: dict[str, int] = {}
        while status and status["state"] in LIVE_STATES:
            if cancel_seconds is not None and time.monotonic() > start + cancel_seconds:
                self._cancel_job(deadline, workload, status["id"])
            for row in self._run_command(self.options.job_timeout, "objects", status["id"]) or []:
                if row["state"] == "stored" and attempts.get(row["name"]) != row["attempt"]:
                    attempts[row["name"]] = row["attempt"]
                    record_client_event(
                        self.history_directory, "commit", workload, name=row["name"], attempt=row["attempt"]
                    )
            time.sleep(POLL_SECONDS)
            status = self._retry_command(deadline, "status", status["id"])
        return self.record_end(workload, status) if status else ""

    def record_end(self, workload: Workload, status: Record) -> str:
        """Records the results and the leftovers of a job that has ended or is held, and returns its state."""
        record_outcome(self.history_directory, workload, status, self._download_results(workload))
        record_client_event(self.history_directory, "status", workload, status=status)
        if status["state"] != "held":
            self.record_leftovers(workload, self.options.cleanup_timeout)
        return str(status["state"])

    def record_leftovers(self, workload: Workload, timeout: float) -> None:
        """Waits until there is none, because the next submit could remove them."""
        deadline = time.monotonic() + timeout
        while True:
            scan_time = time.time()
            leftovers = list_leftovers(self._bucket, get_results_prefix(workload))
            record_client_event(self.history_directory, "leftovers", workload, time=scan_time, leftovers=leftovers)
            if not leftovers or time.monotonic() > deadline:
                return
            time.sleep(POLL_SECONDS)

    def record_final_state(self, workload: Workload) -> None:
        """Reads the results of a finished job again, after every paused worker has continued, and resumes it."""
        self.record_leftovers(workload, self.options.cleanup_timeout)
        self.run_job(workload, "unchanged")

    @contextlib.contextmanager
    def _run_rival_job(self, generator: random.Random, workload: Workload) -> Iterator[None]:
        """Runs other commands with the same results URL on the other cluster, whose worker is paused meanwhile."""
        rival, rival_workload = self._rival, copy.deepcopy(workload)
        for task in rival_workload.tasks:
            # No later edit of `workload` reaches these revisions, so every result of the rival is outdated.
            for _ in range(50):
                rival_workload.edit_command(task)
        client = Client(BINARY, rival.history_directory, self.options, rival.environment)
        arguments = self._make_submit_arguments(rival_workload, rival.directory)
        deadline = time.monotonic() + self.options.job_timeout
        assert client._retry_command(deadline, *arguments), f"the rival's submit of {workload.name} failed"
        time.sleep(generator.uniform(0.5, 3))
        is_paused = generator.random() < 0.5
        with rival.hang_process(generator.choice(list(rival.workers))) if is_paused else contextlib.nullcontext():
            yield
            time.sleep(generator.uniform(0, 2))
