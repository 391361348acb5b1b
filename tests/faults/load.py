"""Runs random jobs on a cluster through the command line, and records what the client saw for check_history.py."""

import argparse
import itertools
import json
import random
import shutil
import subprocess
import tempfile
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from logged_task import Record, append_record, read_object
from workload import Workload, add_workload_arguments, generate_workload


def record_submit(history_directory: Path, workload: Workload) -> None:
    keys = ("inputs", "results", "rerun")
    tasks = {task["name"]: {key: task[key] for key in keys} for task in workload.tasks}
    append_record(history_directory / "client.history", "submit", workload=workload.name, tasks=tasks)


def record_outcome(history_directory: Path, workload: Workload, status: Record, results_directory: Path) -> None:
    """Records the job's state as the client saw it, and the header of each result that exists."""
    names = (f"{task['name']}/{result}" for task in workload.tasks for result in task["results"])
    paths = {name: results_directory / name for name in names}
    results = [read_object(str(path), workload.name, name) for name, path in paths.items() if path.exists()]
    outcome = {key: status[key] for key in ("id", "state", "errors")}
    append_record(history_directory / "client.history", "outcome", workload=workload.name, results=results, **outcome)


@dataclass
class Client:
    binary: Path
    history_directory: Path
    options: argparse.Namespace
    environment: Mapping[str, str] | None = None

    def run_jobs(self) -> None:
        """Keeps options.job_count jobs running until options.duration has passed, and waits for the last ones."""
        deadline = time.monotonic() + self.options.duration

        def run_sequence(first_index: int) -> None:
            for index in itertools.count(first_index, self.options.job_count):
                if time.monotonic() >= deadline:
                    return
                with tempfile.TemporaryDirectory(prefix="handoff-load-") as directory:
                    self._run_job(f"s{self.options.seed}j{index}", Path(directory))

        with ThreadPoolExecutor(self.options.job_count) as pool:
            list(pool.map(run_sequence, range(self.options.job_count)))

    def _run_command(self, timeout: float, *arguments: str | int | Path) -> Record | None:
        """Returns the JSON that the command printed, or None if it printed none or was killed after `timeout`."""
        command = [str(self.binary), *map(str, arguments), "--json"]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, env=self.environment)
        except subprocess.TimeoutExpired:
            return None
        if result.stdout:
            status: Record = json.loads(result.stdout)
            return status
        append_record(self.history_directory / "client.history", "error", command=command[1], message=result.stderr)
        time.sleep(0.5)
        return None

    def _run_job(self, name: str, directory: Path) -> None:
        options = self.options
        generator = random.Random(name)
        seed = generator.getrandbits(32)
        workload = generate_workload(name, seed, options.group_count, options.max_bytes, options.max_seconds)
        job_file, results_directory = workload.write_job(directory), directory / "results"
        deadline = time.monotonic() + options.job_timeout

        def retry_command(*arguments: str | int | Path) -> Record | None:
            while (timeout := deadline - time.monotonic()) > 0:
                if status := self._run_command(timeout, *arguments):
                    return status
            return None

        record_submit(self.history_directory, workload)
        if not (status := retry_command("submit", job_file)):
            return
        shutil.rmtree(directory / f"{name}.files")
        collect = ("collect", status["id"], "--results", results_directory)
        if generator.random() < options.interrupt_rate:
            self._run_command(generator.uniform(0.1, 10 * options.max_seconds), *collect)
            if generator.random() < 0.5:
                append_record(self.history_directory / "client.history", "cancel", workload=name)
                retry_command("cancel", status["id"])
        if status := retry_command(*collect):
            record_outcome(self.history_directory, workload, status, results_directory)


def add_load_arguments(parser: argparse.ArgumentParser) -> None:
    add_workload_arguments(parser)
    parser.add_argument("--duration", type=float, default=60, help="seconds during which new jobs start")
    parser.add_argument("--job-count", type=int, default=3, help="concurrent jobs")
    parser.add_argument("--job-timeout", type=float, default=240, help="seconds after which a job counts as a hang")
    parser.add_argument(
        "--interrupt-rate", type=float, default=0.4, help="share of jobs whose collector is killed; half are cancelled"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory", type=Path)
    parser.add_argument("--binary", type=Path, default="handoff")
    add_load_arguments(parser)
    options = parser.parse_args()
    Client(options.binary, options.history_directory, options).run_jobs()


if __name__ == "__main__":
    main()
