"""The processes of one run: starts them, injects worker losses and samples the workers' directories."""

from __future__ import annotations

import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import network
from metrics import update_peak_disk_bytes

LOOPBACK_HOST = "127.0.0.1"
SCAN_INTERVAL_SECONDS = 0.1
STARTUP_TIMEOUT_SECONDS = 120
Measurements = dict[str, Any]
# Returns the command of a worker, given its name, directory and host.
WorkerCommand = Callable[[str, Path, str], list[str]]


class RunError(Exception):
    """The system under test failed or exceeded a timeout."""


@dataclass(frozen=True)
class RunOptions:
    system: str
    settings: dict[str, str]
    directory: Path  # Holds the logs, `results` and `workers`.
    job_file: Path
    worker_count: int
    cpu_count: int
    link_rates: list[float]  # Bytes per second by worker index. Empty: loopback.
    slowdowns: list[float]  # By worker index.
    disk_limit_bytes: int
    kill_interval_seconds: float
    timeout_seconds: float
    seed: int


def wait_until(condition: Callable[[], bool], timeout_seconds: float, description: str) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise RunError(f"timeout after {timeout_seconds} s: expected that {description}")
        time.sleep(0.01)


def kill_process_group(process: subprocess.Popen[bytes]) -> None:
    if process.returncode is None:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


class Testbed:
    def __init__(self, options: RunOptions) -> None:
        self.options = options
        self.scheduler_host = network.SCHEDULER_HOST if options.link_rates else LOOPBACK_HOST
        self.results_directory = options.directory / "results"
        self.worker_directories = [options.directory / "workers" / str(i) for i in range(options.worker_count)]
        self.peak_disk_bytes = [0] * options.worker_count
        self.kill_count = 0
        self._processes: list[subprocess.Popen[bytes]] = []
        self._workers: dict[int, subprocess.Popen[bytes]] = {}
        self._make_worker_command: WorkerCommand | None = None
        if options.link_rates:
            network.create_links(options.link_rates)

    def spawn(self, log_name: str, command: list[str], **variables: str) -> subprocess.Popen[bytes]:
        """Starts `command` in a new process group, with `variables` added to the environment."""
        with open(self.options.directory / f"{log_name}.log", "ab") as log:
            process = subprocess.Popen(
                command,
                env=os.environ | variables,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._processes.append(process)
        return process

    def start_workers(self, make_command: WorkerCommand) -> None:
        self._make_worker_command = make_command
        for index in range(self.options.worker_count):
            self._start_worker(index)

    def wait_for_startup(self, server: subprocess.Popen[bytes], is_ready: Callable[[], bool]) -> None:
        wait_until(lambda: self._poll_condition(is_ready, [server]), STARTUP_TIMEOUT_SECONDS, "the cluster starts")

    def supervise_job(self, is_finished: Callable[[], bool], servers: list[subprocess.Popen[bytes]]) -> None:
        """Scans the directories and replaces workers until `is_finished`. No worker and none of `servers` may exit."""
        options, rng, start_time = self.options, random.Random(self.options.seed), time.monotonic()
        scan_times = [start_time] * options.worker_count
        while not self._poll_condition(is_finished, servers):
            now = time.monotonic()
            if now - start_time > options.timeout_seconds:
                raise RunError(f"the job is unfinished at timeout={options.timeout_seconds} s")
            if (
                options.kill_interval_seconds
                and now - start_time > (self.kill_count + 1) * options.kill_interval_seconds
            ):
                self._replace_worker(rng.randrange(options.worker_count))
            # One directory per iteration, so that a scan delays the detection of the job's end very little.
            index = scan_times.index(min(scan_times))
            if scan_times[index] > now:
                time.sleep(0.002)
                continue
            scan_times[index] = now + SCAN_INTERVAL_SECONDS
            directory = self.worker_directories[index]
            self.peak_disk_bytes[index] = update_peak_disk_bytes(directory, self.peak_disk_bytes[index])

    def close(self) -> None:
        for process in self._processes:
            kill_process_group(process)

    def _poll_condition(self, condition: Callable[[], bool], servers: list[subprocess.Popen[bytes]]) -> bool:
        """Returns `condition()`. Raises RunError if a worker or one of `servers` exited before it became true."""
        exited = [process for process in [*servers, *self._workers.values()] if process.poll() is not None]
        if condition():
            return True
        if exited:
            raise RunError(f"{exited[0].args!r} exited with code {exited[0].returncode}")
        return False

    def _start_worker(self, index: int) -> None:
        assert self._make_worker_command
        name, directory = self.worker_directories[index].name, self.worker_directories[index]
        host, prefix = LOOPBACK_HOST, []
        if self.options.link_rates:
            host, prefix = network.get_worker_host(index), network.get_command_prefix(index)
        directory.mkdir(parents=True)
        self._workers[index] = self.spawn(
            f"worker-{name}",
            prefix + self._make_worker_command(name, directory, host),
            HANDOFF_WORKER=name,
            SYNTHETIC_TASK_SLOWDOWN=str(self.options.slowdowns[index]),
        )

    def _replace_worker(self, index: int) -> None:
        """Kills a worker and starts one with a new name and an empty directory on the same link."""
        kill_process_group(self._workers[index])
        self.kill_count += 1
        directory = self.worker_directories[index]
        self.worker_directories[index] = directory.with_name(f"{index}.{self.kill_count}")
        self._start_worker(index)
        shutil.rmtree(directory, ignore_errors=True)
