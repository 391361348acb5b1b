"""A real scheduler process with emulated workers, on loopback."""

from __future__ import annotations

import contextlib
import json
import os
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("HANDOFF_BINARY", REPOSITORY / "build" / "handoff")).resolve()
EMULATOR = BINARY.with_name("handoff_emulator")


class EmulatedCluster:
    """A context manager that ends its processes on exit. Their logs are in `directory`."""

    def __init__(self, directory: Path, timeout_seconds: float = 1800) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.state_directory = directory / "state"
        self.access_file = directory / "access"
        self._timeout_seconds = timeout_seconds
        self._processes: dict[str, subprocess.Popen[str]] = {}
        # Bound and never listening, so the port stays reserved while the scheduler is down.
        self._reserved_socket = socket.socket()
        self._reserved_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reserved_socket.bind(("127.0.0.1", 0))
        self.port: int = self._reserved_socket.getsockname()[1]
        self.run("access", "create", "--scheduler", f"127.0.0.1:{self.port}", "--output", self.access_file)

    def __enter__(self) -> EmulatedCluster:
        return self

    def __exit__(self, *_: object) -> None:
        for name in list(self._processes):
            self._kill_process(name)
        self._reserved_socket.close()

    def run(self, *arguments: object) -> str:
        """Runs a handoff command and returns its stdout."""
        environment = os.environ | {"HANDOFF_ACCESS": str(self.access_file)}
        command = [str(BINARY), *map(str, arguments)]
        return subprocess.check_output(command, env=environment, text=True, timeout=self._timeout_seconds)

    def start_scheduler(self, *arguments: object) -> None:
        """Returns once the scheduler has restored its state and answers."""
        url_path = self.state_directory / "dashboard-url"
        url_path.unlink(missing_ok=True)
        options = ("--access", self.access_file, "--state-directory", self.state_directory, "--http", "127.0.0.1:0")
        self._start_process("scheduler", BINARY, "scheduler", *options, *arguments)
        self.wait_until(lambda: url_path.exists() and bool(self.get_metrics()), "the scheduler answers", 0.01)

    def kill_scheduler(self) -> None:
        self._kill_process("scheduler")

    def start_workers(self, worker_count: int, *arguments: object, access_file: Path | None = None) -> None:
        options = ("--access", access_file or self.access_file, "--workers", worker_count)
        self._start_process("emulator", EMULATOR, *options, *arguments)
        self.wait_for_active_workers(worker_count)

    def wait_for_active_workers(self, worker_count: int) -> None:
        self.wait_for_metric('workers{state="active"}', worker_count)

    def take_worker_report(self, command: str = "report") -> dict[str, float]:
        """Returns the emulator's own counts, and the latencies since the previous report."""
        emulator = self._processes["emulator"]
        assert emulator.stdin is not None and emulator.stdout is not None
        print(command, file=emulator.stdin, flush=True)
        return dict(json.loads(emulator.stdout.readline()))

    def kill_workers(self, indexes: Iterable[int]) -> None:
        self.take_worker_report(" ".join(["kill", *map(str, indexes)]))

    def submit(self, job_path: Path) -> int:
        return int(self.run("submit", job_path))

    def get_status(self, job_id: int) -> Any:
        return json.loads(self.run("status", job_id, "--json"))

    def wait_for_finished_tasks(self, job_id: int, task_count: float) -> None:
        self.wait_until(
            lambda: self.get_status(job_id)["task_counts"]["finished"] >= task_count, f"{task_count} tasks are finished"
        )

    def wait_for_job(self, job_id: int, expected_state: str = "finished") -> Any:
        """Returns the final status, once the workers hold nothing."""
        self.wait_until(lambda: self.get_status(job_id)["state"] not in ("running", "collecting"), "the job ends")
        status = self.get_status(job_id)
        if status["state"] != expected_state:
            raise RuntimeError(f"job {job_id} has state={status['state']}, expected {expected_state}: {status}")
        self.wait_until(lambda: self.take_worker_report()["stored_bytes"] == 0, "the workers' disks are empty")
        return status

    def get_dashboard_url(self) -> str:
        return (self.state_directory / "dashboard-url").read_text().strip()

    def get_metrics(self) -> dict[str, float]:
        """Returns /metrics by series name, without the prefix handoff_."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(self.get_dashboard_url().replace("/?", "/metrics?")) as response:
            rows = [line.rpartition(" ") for line in response.read().decode().splitlines() if line[0] != "#"]
        return {name.removeprefix("handoff_"): float(value) for name, _, value in rows}

    def get_resident_bytes(self) -> int:
        page_count = Path(f"/proc/{self._processes['scheduler'].pid}/statm").read_text().split()[1]
        return int(page_count) * os.sysconf("SC_PAGE_SIZE")

    def wait_for_metric(self, name: str, minimum: float) -> None:
        self.wait_until(lambda: self.get_metrics().get(name, 0) >= minimum, f"{name} >= {minimum}")

    def wait_until(self, condition: Callable[[], object], description: str, interval_seconds: float = 0.1) -> None:
        """A command that fails inside `condition` is repeated: a saturated scheduler can exceed its timeout."""
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            with contextlib.suppress(subprocess.CalledProcessError):
                if condition():
                    return
            for name, process in self._processes.items():
                if process.poll() is not None:
                    log = (self.directory / f"{name}.log").read_text()[-2000:]
                    raise RuntimeError(f"the {name} exited with code {process.returncode}:\n{log}")
            if time.monotonic() > deadline:
                raise TimeoutError(f"timeout after {self._timeout_seconds} s: {description}")
            time.sleep(interval_seconds)

    def _start_process(self, name: str, *command: object) -> None:
        with (self.directory / f"{name}.log").open("a") as log:
            self._processes[name] = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True
            )

    def _kill_process(self, name: str) -> None:
        with self._processes.pop(name) as process:
            process.kill()
