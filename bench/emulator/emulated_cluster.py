"""A real scheduler, or a group of them, with emulated workers, on loopback."""

from __future__ import annotations

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("HANDOFF_BINARY", REPOSITORY / "build" / "handoff")).resolve()
EMULATOR = BINARY.with_name("handoff_emulator")


class EmulatedCluster:
    """A context manager that ends its processes on exit. Their logs are in `directory`."""

    def __init__(self, directory: Path, timeout_seconds: float = 1800, scheduler_count: int = 1) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.access_file = directory / "access"
        self._timeout_seconds = timeout_seconds
        self._processes: dict[str, subprocess.Popen[str]] = {}
        self._emulator_lock = threading.Lock()
        self._scheduler_arguments: tuple[object, ...] = ()
        # By scheduler name. Bound and never listening, so a port stays reserved while its scheduler is down.
        self._reserved_sockets = {f"scheduler-{index}": socket.socket() for index in range(scheduler_count)}
        for reserved_socket in self._reserved_sockets.values():
            reserved_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reserved_socket.bind(("127.0.0.1", 0))
        self.scheduler_names = list(self._reserved_sockets)
        self.leader_name = self.scheduler_names[0]
        self.port: int = self._reserved_sockets[self.leader_name].getsockname()[1]
        options = [f"--scheduler={self._get_address(name)}" for name in self.scheduler_names]
        self.run("access", "create", *options, "--output", self.access_file)

    def __enter__(self) -> EmulatedCluster:
        return self

    def __exit__(self, *_: object) -> None:
        for name in list(self._processes):
            self._kill_process(name)
        for reserved_socket in self._reserved_sockets.values():
            reserved_socket.close()

    def run(self, *arguments: object) -> str:
        """Runs a handoff command and returns its stdout."""
        environment = os.environ | {"HANDOFF_ACCESS": str(self.access_file)}
        command = [str(BINARY), *map(str, arguments)]
        return subprocess.check_output(command, env=environment, text=True, timeout=self._timeout_seconds)

    def measure_command(self, *arguments: object) -> tuple[str, float, int]:
        """Runs a handoff command, and returns its stdout, its wall time in seconds and its peak memory in bytes."""
        start_time = time.monotonic()
        command = [str(BINARY), "--access", str(self.access_file), *map(str, arguments)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            assert process.stdout is not None
            output = process.stdout.read()
            _, status, usage = os.wait4(process.pid, 0)
        if status != 0:
            raise subprocess.CalledProcessError(os.waitstatus_to_exitcode(status), command)
        return output, time.monotonic() - start_time, 1024 * usage.ru_maxrss

    def start_scheduler(self, *arguments: object) -> None:
        """Starts each scheduler that does not run. Returns once one answers and the others have caught up."""
        self._scheduler_arguments = arguments
        for name in set(self.scheduler_names) - self._processes.keys():
            (self.directory / name / "dashboard-url").unlink(missing_ok=True)
            options = ("--access", self.access_file, "--state-directory", self.directory / name)
            addresses = ("--listen", self._get_address(name), "--http", "127.0.0.1:0")
            self._start_process(name, BINARY, "scheduler", *options, *addresses, *arguments)
        if len(self.scheduler_names) > 1:
            self.wait_until(lambda: set(self._get_states()) == {"leader", "follower"}, "the group is complete")
            self.leader_name = self.scheduler_names[self._get_states().index("leader")]
        url_path = self.directory / self.leader_name / "dashboard-url"
        self.wait_until(lambda: url_path.exists() and "commits_total" in self.get_metrics(), "it answers", 0.01)

    def kill_scheduler(self) -> None:
        self._kill_process(self.leader_name)

    @contextlib.contextmanager
    def lose_leader(self, is_silent: bool) -> Iterator[None]:
        """Yields once another member leads, and then replaces the lost one with an empty state directory.

        With `is_silent`, its connections stay open, like those of a destroyed machine.
        """
        lost_name = self.leader_name
        process = self._processes.pop(lost_name)
        try:
            process.send_signal(signal.SIGSTOP if is_silent else signal.SIGKILL)
            self.wait_until(self._find_leader, "another member leads", 0.02)
            yield
        finally:
            with process:
                process.kill()
        # Its etcd may still be exiting, and so writing.
        shutil.rmtree((self.directory / lost_name).rename(self.directory / f"lost-{process.pid}"), ignore_errors=True)
        self.start_scheduler(*self._scheduler_arguments)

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
        with self._emulator_lock:
            print(command, file=emulator.stdin, flush=True)
            return dict(json.loads(emulator.stdout.readline()))

    def kill_workers(self, indexes: Iterable[int]) -> None:
        self.send_worker_command("kill", indexes)

    def send_worker_command(self, command: str, indexes: Iterable[int]) -> None:
        """`command` is join, kill, silence or drain."""
        self.take_worker_report(" ".join([command, *map(str, indexes)]))

    def get_emulator_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self._processes['emulator'].pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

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

    def get_dashboard_url(self, name: str | None = None) -> str:
        return (self.directory / (name or self.leader_name) / "dashboard-url").read_text().strip()

    def get_metrics(self, scheduler_name: str | None = None) -> dict[str, float]:
        """Returns /metrics by series name, without the prefix handoff_."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(self.get_dashboard_url(scheduler_name).replace("/?", "/metrics?")) as response:
            rows = [line.rpartition(" ") for line in response.read().decode().splitlines() if line[0] != "#"]
        return {name.removeprefix("handoff_"): float(value) for name, _, value in rows}

    def get_resident_bytes(self) -> int:
        """Of the leader and its etcd."""
        process_id = self._processes[self.leader_name].pid
        child_ids = subprocess.run(["pgrep", "--parent", str(process_id)], capture_output=True, text=True).stdout
        paths = (Path(f"/proc/{word}/statm") for word in (process_id, *child_ids.split()))
        return sum(int(path.read_text().split()[1]) for path in paths) * os.sysconf("SC_PAGE_SIZE")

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

    def _get_address(self, name: str) -> str:
        return f"127.0.0.1:{self._reserved_sockets[name].getsockname()[1]}"

    def _get_states(self) -> list[str]:
        return [row["state"] for row in json.loads(self.run("schedulers", "--json"))]

    def _find_leader(self) -> bool:
        """Unlike _get_states, it does not wait for a silent member."""
        for name in self._processes.keys() & self.scheduler_names:
            if "commits_total" in self.get_metrics(name):
                self.leader_name = name
                return True
        return False

    def _start_process(self, name: str, *command: object) -> None:
        with (self.directory / f"{name}.log").open("a") as log:
            self._processes[name] = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True
            )

    def _kill_process(self, name: str) -> None:
        with self._processes.pop(name) as process:
            process.kill()
