"""Runs random jobs on a cluster through the command line, and records what the client saw for check_history.py."""

import argparse
import itertools
import json
import os
import random
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from logged_task import JOB_STRIDE, Record, append_record, list_object_files, read_object
from workload import Workload, add_workload_arguments, generate_broadcast, generate_workload

BROADCAST_CONSUMER_COUNT = 48
# Jobs on one results directory.
RESUME_COUNT = 8
# hold_on_failure. It exceeds any run, so only a takeover ends a held job.
HOLD_SECONDS = 86_400
# The share of workloads whose tasks declare their sizes. The scheduler has to learn those of the others.
DISK_HINT_RATE = 0.6
INVALIDATION_KINDS = ("delete", "corrupt", "edit_command", "edit_file")
BACKUP_PREFIX = re.compile(r"^\.handoff/replaced/[0-9a-f]{16}(\.\d+)?/")
METADATA_PATH = re.compile(r"\.handoff/(definitions|lock|manifest|collect-\d+\.log)")

Argument = str | int | Path


def list_result_paths(workload: Workload, results_directory: Path) -> dict[str, Path]:
    """Returns the results that exist, by name."""
    names = (f"{task['name']}/{result}" for task in workload.tasks for result in task["results"])
    return {name: results_directory / name for name in names if (results_directory / name).exists()}


def read_results(workload: Workload, results_directory: Path) -> list[Record]:
    paths = list_result_paths(workload, results_directory)
    return [read_object(str(path), workload.name, name) for name, path in paths.items()]


def list_stray_files(workload: Workload, results_directory: Path) -> list[str]:
    """Returns the relative paths of the files that are neither a part of a result, its backup, nor metadata."""
    expected = {file for name in list_result_paths(workload, results_directory) for file in list_object_files(name)}
    # The backups of a deleted result remain, also if the resume that should restore it fails.
    expected |= {file for name in workload.deleted_results for file in list_object_files(name)}
    files = (str(path.relative_to(results_directory)) for path in results_directory.rglob("*") if not path.is_dir())
    return [file for file in files if BACKUP_PREFIX.sub("", file) not in expected and not METADATA_PATH.fullmatch(file)]


def record_client_event(history_directory: Path, kind: str, workload: Workload, /, **fields: Any) -> None:
    append_record(history_directory / "client.history", kind, job_name=workload.job_name, **fields)


def record_submit(history_directory: Path, workload: Workload, resume: Record | None = None) -> None:
    keys = ("inputs", "results", "rerun", "disk", "retries")
    tasks = {task["name"]: {key: task.get(key) for key in keys} for task in workload.tasks}
    for name, lineage in workload.compute_lineages().items():
        tasks.get(name.rpartition("/")[0], {})["lineage"] = lineage
    record_client_event(history_directory, "submit", workload, workload=workload.name, tasks=tasks, resume=resume)


def record_outcome(history_directory: Path, workload: Workload, status: Record, results_directory: Path) -> None:
    """Records the job's state as the client saw it, and the header of each result that exists."""
    outcome = {key: status[key] for key in ("id", "state", "errors")}
    if status["state"] == "held":
        outcome["held_until"] = status["held_until_unix_ms"] / 1000
    outcome["results"] = read_results(workload, results_directory)
    outcome["stray_files"] = list_stray_files(workload, results_directory)
    record_client_event(history_directory, "outcome", workload, **outcome)


def invalidate_results(generator: random.Random, kinds: list[str], workload: Workload, results_directory: Path) -> None:
    """Applies `kinds`, which are of INVALIDATION_KINDS. It deletes and corrupts different results, if any exist."""
    paths = list(list_result_paths(workload, results_directory).values())
    for kind in kinds:
        path = generator.choice(paths) if paths else None
        if kind == "edit_command":
            workload.edit_command(generator.choice(workload.tasks))
        elif kind == "edit_file":
            workload.edit_file(generator.choice(workload.list_files()))
        elif path:
            paths.remove(path)
            if kind == "delete":
                shutil.rmtree(path) if path.is_dir() else path.unlink()
                workload.deleted_results.add(str(path.relative_to(results_directory)))
            else:
                flip_last_bit(Path(generator.choice(list_object_files(str(path)))))


def flip_last_bit(path: Path) -> None:
    """Keeps the size and the modification time, as a media error does."""
    status, content = path.stat(), path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@dataclass
class Client:
    binary: Path
    history_directory: Path
    options: argparse.Namespace
    environment: Mapping[str, str] | None = None

    def run_jobs(self) -> None:
        """Keeps jobs running until options.duration has passed, and waits for the last ones."""
        self._deadline = time.monotonic() + self.options.duration
        self._has_repaired_result = False
        runners = [self._run_random_job] * self.options.job_count + [self._run_small_job] * self.options.small_job_count

        def run_sequence(first_index: int, run_job: Callable[[str, Path], None]) -> None:
            for index in itertools.count(first_index, len(runners)):
                if time.monotonic() >= self._deadline:
                    return
                with tempfile.TemporaryDirectory(prefix="handoff-load-") as directory:
                    run_job(f"s{self.options.seed}j{index}", Path(directory))

        with ThreadPoolExecutor(len(runners)) as pool:
            list(pool.map(run_sequence, itertools.count(), runners))

    def _make_command(self, *arguments: Argument) -> list[str]:
        return [str(self.binary), *map(str, arguments), "--json"]

    def _run_command(self, timeout: float, *arguments: Argument) -> Any:
        """Returns the JSON that the command printed, or None if it printed none or was killed after `timeout`."""
        command = self._make_command(*arguments)
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, env=self.environment)
        except subprocess.TimeoutExpired:
            return None
        if result.stdout:
            return json.loads(result.stdout)
        append_record(self.history_directory / "client.history", "error", command=command[1], message=result.stderr)
        time.sleep(0.5)
        return None

    def _retry_command(self, deadline: float, *arguments: Argument) -> Any:
        while (timeout := deadline - time.monotonic()) > 0:
            if output := self._run_command(timeout, *arguments):
                return output
        return None

    def _run_small_job(self, name: str, directory: Path) -> None:
        workload = Workload(name)
        workload.add_task("only", is_result=True, retries=0)
        workload.add_disk_hints()
        self._submit_and_collect(random.Random(name), workload, directory, interrupt_rate=0)

    def _run_random_job(self, name: str, directory: Path) -> None:
        options, generator = self.options, random.Random(name)
        shape = (generator.getrandbits(32), options.group_count, options.max_bytes, options.max_seconds)
        draw = generator.random()
        if draw < options.resume_rate:
            workload = generate_workload(name, *shape, is_resumable=True)
        elif draw < options.resume_rate + options.broadcast_rate:
            workload = generate_broadcast(name, BROADCAST_CONSUMER_COUNT, options.broadcast_bytes, options.max_seconds)
        else:
            workload = generate_workload(name, *shape)
        # With its own generator, so that a seed gives the same jobs for every options.max_priority.
        workload.priority = random.Random(f"{name} priority").randint(-options.max_priority, options.max_priority)
        if generator.random() < DISK_HINT_RATE:
            workload.add_disk_hints()
        if workload.is_resumable:
            hold_generator = random.Random(f"{name} hold")
            if hold_generator.random() < options.hold_rate:
                self._run_held_job(hold_generator, workload, directory)
            self._run_resumes(generator, workload, directory)
        else:
            self._submit_and_collect(generator, workload, directory, options.interrupt_rate)

    def _submit_and_collect(
        self, generator: random.Random, workload: Workload, directory: Path, interrupt_rate: float
    ) -> None:
        job_file, results_directory = workload.write_job(directory), directory / "results"
        deadline = time.monotonic() + self.options.job_timeout
        record_submit(self.history_directory, workload)
        if not (status := self._retry_command(deadline, "submit", job_file)):
            return
        if workload.list_files():
            shutil.rmtree(directory / f"{workload.name}.files")
        collect = ("collect", status["id"], "--results", results_directory)
        if generator.random() < interrupt_rate:
            self._run_command(generator.uniform(0.1, 10 * self.options.max_seconds), *collect)
            results = read_results(workload, results_directory)
            record_client_event(self.history_directory, "early_results", workload, results=results)
            if generator.random() < 0.5:
                self._cancel_job(deadline, workload, status["id"])
        if status := self._retry_command(deadline, *collect):
            record_outcome(self.history_directory, workload, status, results_directory)

    def _cancel_job(self, deadline: float, workload: Workload, job_id: int) -> Any:
        record_client_event(self.history_directory, "cancel", workload)
        return self._retry_command(deadline, "cancel", job_id)

    def _run_held_job(self, generator: random.Random, workload: Workload, directory: Path) -> None:
        """Runs `workload` with a command that always fails, and then corrects it, so that a resume takes over."""
        results_directory = directory / "results"
        task = generator.choice(workload.tasks)
        workload.edit_command(task, failure_count=JOB_STRIDE)
        workload.job_name, workload.hold_seconds = f"{workload.name}.held", HOLD_SECONDS
        command = ("run", workload.write_job(directory), "--results", results_directory, "--resume")
        record_submit(self.history_directory, workload, {"results": [], "lineages": workload.compute_lineages()})
        if status := self._retry_command(time.monotonic() + self.options.job_timeout, *command):
            record_outcome(self.history_directory, workload, status, results_directory)
        time.sleep(generator.uniform(0, 20 * self.options.max_seconds))
        workload.edit_command(task, failure_count=0)
        workload.hold_seconds = 0

    def _run_resumes(self, generator: random.Random, workload: Workload, directory: Path) -> None:
        """Repeats `run --resume` on one results directory, and invalidates some results after each finished job.

        It continues past options.duration until one resume of the load has repaired a result, even if jobs are slow.
        """
        results_directory, has_finished = directory / "results", False
        for index in range(RESUME_COUNT):
            workload.job_name = f"{workload.name}.{index}"
            command = ("run", workload.write_job(directory), "--results", results_directory, "--resume")
            deadline = time.monotonic() + self.options.job_timeout
            resume: Record = {
                "results": read_results(workload, results_directory),
                "lineages": workload.compute_lineages(),
            }
            if (manifest := results_directory / ".handoff/manifest").exists():
                resume["manifest"] = manifest.read_text()  # Only for the diagnosis of a violation.
            record_submit(self.history_directory, workload, resume)
            if generator.random() < self.options.interrupt_rate / 2:
                seconds = generator.uniform(0, 5 * self.options.max_seconds)
                status = self._interrupt_run(deadline, workload, seconds, *command)
            else:
                status = self._retry_command(deadline, *command)
            if not status:
                return
            record_outcome(self.history_directory, workload, status, results_directory)
            if status["state"] == "finished" and has_finished and status["attempt_count"] > 0:
                self._has_repaired_result = True
            if self._has_repaired_result and time.monotonic() >= self._deadline:
                return
            if status["state"] == "finished":
                has_finished = True
                kinds = generator.sample(INVALIDATION_KINDS, generator.randint(0, 3))
                invalidate_results(generator, kinds, workload, results_directory)

    def _interrupt_run(self, deadline: float, workload: Workload, seconds: float, *arguments: Argument) -> Any:
        """Kills the command `seconds` after its job is listed, cancels the job, and returns its status."""
        command, jobs = self._make_command(*arguments), None
        # The command exits without a job if the scheduler is down at its start.
        while not jobs and time.monotonic() < deadline:
            with subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=self.environment
            ) as run:
                has_exited = False
                while not (jobs or has_exited and jobs is not None) and (timeout := deadline - time.monotonic()) > 0:
                    has_exited = run.poll() is not None
                    jobs = self._run_command(timeout, "jobs", "--prefix", workload.job_name)
                time.sleep(seconds)
                run.kill()
        return jobs and self._cancel_job(deadline, workload, jobs[0]["id"])


def add_load_arguments(parser: argparse.ArgumentParser) -> None:
    add_workload_arguments(parser)
    parser.add_argument("--duration", type=float, default=60, help="seconds during which new jobs start")
    parser.add_argument("--job-count", type=int, default=3, help="concurrent random jobs")
    parser.add_argument("--small-job-count", type=int, default=0, help="concurrent further jobs of one task")
    parser.add_argument("--max-priority", type=int, default=0, help="the largest magnitude of a random job priority")
    parser.add_argument("--job-timeout", type=float, default=240, help="seconds after which a job counts as a hang")
    parser.add_argument(
        "--interrupt-rate", type=float, default=0.4, help="share of jobs whose collector is killed; half are cancelled"
    )
    parser.add_argument(
        "--resume-rate", type=float, default=0.15, help="share of workloads that are resumed repeatedly"
    )
    parser.add_argument("--hold-rate", type=float, default=0, help="share of those whose first job fails and is held")
    parser.add_argument("--broadcast-rate", type=float, default=0.15, help="share of workloads with one large input")
    parser.add_argument("--broadcast-bytes", type=int, default=6_000_000, help="a link should need 4 scans to send it")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory", type=Path)
    parser.add_argument("--binary", type=Path, default="handoff")
    add_load_arguments(parser)
    options = parser.parse_args()
    Client(options.binary, options.history_directory, options).run_jobs()


if __name__ == "__main__":
    main()
