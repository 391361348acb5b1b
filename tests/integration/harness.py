"""Runs real scheduler and worker processes on loopback. The fixtures are in conftest.py."""

import contextlib
import ctypes
import functools
import json
import os
import random
import re
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("HANDOFF_BINARY", REPOSITORY / "build" / "handoff")).resolve()
TIMEOUT_SECONDS = float(os.environ.get("HANDOFF_TEST_TIMEOUT", 90))

Argument = str | int | Path
Value = TypeVar("Value")


def has_sanitizer() -> bool:
    return re.search(rb"lib(a|t|ub)san\.so", BINARY.read_bytes()) is not None


def wait_until(condition: Callable[[], Value], description: str = "", timeout: float = TIMEOUT_SECONDS) -> Value:
    """Returns the first true value of `condition`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timeout after {timeout} s: {description or condition}"
        time.sleep(0.02)
    return value


def run_handoff(
    *arguments: Argument, exit_code: int | None = 0, timeout: float = TIMEOUT_SECONDS, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Runs the binary and asserts its exit code, unless `exit_code` is None. `options` go to subprocess.run."""
    command = [str(BINARY), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace", timeout=timeout, **options)
    assert exit_code in (None, result.returncode), (
        f"{command} exited with {result.returncode}, expected {exit_code}\n{result.stdout}\n{result.stderr}"
    )
    return result


@functools.cache
def enter_network_namespace() -> None:
    """Gives this thread and its later threads and children their own loopback ports, if it has CAP_SYS_ADMIN.

    reserve_port cannot keep a port from an unrelated server that names it. Only the first call has an effect, because
    the servers of session fixtures stay in the namespace in which they were started.
    """
    clone_newnet = 0x40000000
    if ctypes.CDLL(None).unshare(clone_newnet) == 0:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def reserve_port() -> socket.socket:
    """Binds a free loopback port without listening. Until it is closed, only a server that names it gets it.

    The port is below the ephemeral range, because a restarted scheduler binds its dashboard's ephemeral port again.
    """
    first_ephemeral_port = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    ports = range(first_ephemeral_port // 2, first_ephemeral_port)
    reservation = socket.socket()
    for port in random.SystemRandom().sample(ports, 100):
        with contextlib.suppress(OSError):
            # Without SO_REUSEADDR, bind fails if another reservation has the port.
            reservation.bind(("127.0.0.1", port))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            return reservation
    raise OSError(f"cannot bind any of 100 ports in {ports}")


def delete_test_files(directory: Path) -> None:
    """Keeps `directory` itself, because pytest would give its name to a later test."""
    # A worker that was killed together with its supervisor leaves the link through which its tasks reach TMPDIR.
    for link in Path("/tmp").glob("handoff-*"):
        with contextlib.suppress(OSError):  # The path is no link, or its worker has just removed it.
            if link.readlink().is_relative_to(directory):
                link.unlink()
    subprocess.run(["chmod", "--recursive", "--quiet", "u+rwX", directory])
    subprocess.run(["rm", "--recursive", "--force", "--one-file-system", *directory.iterdir()])


def read_tree(directory: Path) -> dict[str, str]:
    """Returns the text of each file below `directory` by relative path, without hidden top-level entries."""
    # A collector that is exiting removes its staging directory from .handoff, so the walk must not enter it.
    paths = (path for entry in directory.glob("[!.]*") for path in (entry, *entry.rglob("*")))
    return {str(path.relative_to(directory)): path.read_text() for path in paths if path.is_file()}


def read_thread_times(processes: Iterable[subprocess.Popen[bytes]]) -> dict[Path, tuple[float, float]]:
    """Returns for each thread the seconds that it has run, and those that it has been runnable without a CPU."""
    times = {}
    for process in processes:
        with contextlib.suppress(OSError):
            for thread in Path(f"/proc/{process.pid}/task").iterdir() if process.returncode is None else ():
                run_ns, wait_ns, _ = (thread / "schedstat").read_text().split()
                times[thread] = (int(run_ns) / 1e9, int(wait_ns) / 1e9)
    return times


def add_job_keys(lines: list[dict[str, Any]], **keys: Any) -> list[dict[str, Any]]:
    """Returns the JSON Lines of a job with `keys` on the line of the job, which is appended if there is none."""
    if all("command" in line for line in lines):
        return [*lines, keys]
    return [line if "command" in line else line | keys for line in lines]


def make_wait_command(path: Path) -> str:
    """Returns shell text that blocks a task until the test creates `path`."""
    return f"until [ -e '{path}' ]; do sleep 0.02; done"


@dataclass
class Worker:
    name: str
    directory: Path
    process: subprocess.Popen[bytes]

    def list_job_entries(self) -> list[Path]:
        """Returns every file and directory below jobs/. Tolerates concurrent deletes."""
        return [
            Path(parent, name)
            for parent, directories, files in os.walk(self.directory / "jobs")
            for name in directories + files
        ]

    def list_replicas(self, size_bytes: int) -> list[Path]:
        """Returns the complete replicas of that size, and no file of a sandbox or of a download."""
        pattern = rf"\d+\.\d+\.{size_bytes}\.\w+(\.cache)?"
        return [path for path in self.list_job_entries() if re.fullmatch(pattern, path.name)]

    def wait_for_saved_identity(self) -> None:
        """The scheduler lists a worker as active before the worker has saved which journal it has joined."""
        wait_until(lambda: "cluster_id=0\n" not in (self.directory / "identity").read_text(), "the identity is saved")

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


class Cluster:
    """One access file, at most one scheduler and any number of workers. Logs are in `directory`/NAME.log."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.access_file = directory / "access"
        self.state_directory = directory / "scheduler"
        self.environment = {**os.environ, "HANDOFF_ACCESS": str(self.access_file)}
        self.scheduler: subprocess.Popen[bytes] | None = None
        self.workers: dict[str, Worker] = {}
        self.launchers: dict[str, list[Argument]] = {}  # By log name: a command that executes its further arguments.
        # The workers share a machine. The arguments of a start override these.
        self.default_scheduler_arguments: list[Argument] = ["--protect=worker"]
        self._processes: list[subprocess.Popen[bytes]] = []
        self._scheduler_arguments: tuple[Argument, ...] = ()
        self._job_file_count = 0
        self._port_reservations: list[socket.socket] = []
        self.address = self.reserve_address()
        run_handoff("access", "create", "--scheduler", self.address, "--output", self.access_file)

    def reserve_address(self) -> str:
        self._port_reservations.append(reserve_port())
        return f"127.0.0.1:{self._port_reservations[-1].getsockname()[1]}"

    def spawn(self, log_name: str, *arguments: Argument) -> subprocess.Popen[bytes]:
        """Starts a command in the background. close() ends it."""
        with (self.directory / f"{log_name}.log").open("ab") as log:
            process = subprocess.Popen(
                [*map(str, self.launchers.get(log_name, [])), str(BINARY), *map(str, arguments)],
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        self._processes.append(process)
        return process

    def read_log(self, log_name: str) -> str:
        return (self.directory / f"{log_name}.log").read_text(errors="replace")

    def run(self, *arguments: Argument, **options: Any) -> subprocess.CompletedProcess[str]:
        """run_handoff with this cluster's access file."""
        return run_handoff(*arguments, env=self.environment, **options)

    def get_json(self, *arguments: Argument) -> Any:
        return json.loads(self.run(*arguments, "--json").stdout)

    def spawn_scheduler(self, *arguments: Argument) -> subprocess.Popen[bytes]:
        """Without arguments, it repeats those of the previous start."""
        self._scheduler_arguments = arguments or self._scheduler_arguments
        self.scheduler = self.spawn(
            "scheduler",
            "scheduler",
            "--state-directory",
            self.state_directory,
            *self.default_scheduler_arguments,
            *self._scheduler_arguments,
        )
        return self.scheduler

    def start_scheduler(self, *arguments: Argument) -> None:
        """Like spawn_scheduler, but returns once the scheduler answers."""
        scheduler = self.spawn_scheduler(*arguments)

        def is_serving() -> bool:
            assert scheduler.poll() is None, self.read_log("scheduler")
            return self.run("jobs", exit_code=None).returncode == 0

        wait_until(is_serving, "the scheduler answers")

    def kill_scheduler(self) -> None:
        assert self.scheduler is not None
        self.scheduler.kill()
        self.scheduler.wait()
        self.scheduler = None

    def start_worker(
        self,
        *arguments: Argument,
        name: str = "",
        cpus: int = 2,
        wait: bool = True,
        listen_address: str = "127.0.0.1:0",
    ) -> Worker:
        """A `name` that was used before restarts that worker on its directory."""
        name = name or f"worker-{len(self.workers)}"
        directory = self.directory / name
        options: list[Argument] = ["--directory", directory, "--name", name, "--cpus", cpus, "--listen", listen_address]
        worker = self.workers[name] = Worker(name, directory, self.spawn(name, "worker", *options, *arguments))
        if wait:
            self.wait_for_workers([name])
        return worker

    def wait_for_workers(self, names: Iterable[str], state: str = "active") -> None:
        expected = set(names)
        wait_until(
            lambda: expected <= {row["name"] for row in self.get_json("workers") if row["state"] == state},
            f"workers {sorted(expected)} have state={state}",
        )

    def write_job(self, job: str | list[dict[str, Any]], *, adds_external_table: bool = True) -> Path:
        """Writes TOML text, or a list of tasks as JSON Lines, to a new file in `directory`.

        Tasks name the gates and counters of their test by absolute paths, which are no inputs. So a job that has such a
        path and no table `external` gets an empty one.
        """
        text = job if isinstance(job, str) else json.dumps(job)
        has_table = re.search(r'\[external\]|^\s*external\s*[.=]|"external":', text, re.MULTILINE)
        if adds_external_table and not has_table and str(self.directory.parent) in text:
            job = job + "\n[external]\n" if isinstance(job, str) else add_job_keys(job, external={})
        self._job_file_count += 1
        path = self.directory / f"job-{self._job_file_count}.{'toml' if isinstance(job, str) else 'jsonl'}"
        path.write_text(job if isinstance(job, str) else "".join(json.dumps(task) + "\n" for task in job))
        return path

    def submit(self, job: str | list[dict[str, Any]], *arguments: Argument) -> int:
        return int(self.run("submit", self.write_job(job), *arguments).stdout)

    def get_status(self, job_id: int) -> Any:
        return self.get_json("status", job_id)

    def get_tasks(self, job_id: int) -> dict[str, Any]:
        return {task["name"]: task for task in self.get_json("tasks", job_id)}

    def wait_for_task(self, job_id: int, name: str, state: str) -> None:
        wait_until(lambda: bool(self.get_tasks(job_id)[name]["state"] == state), f"task {name} has state={state}")

    def wait_for_command(self, command: subprocess.Popen[bytes]) -> int:
        """Returns the exit code of a CPU-bound command.

        A sanitizer multiplies the CPU time, so with one the timeout excludes the cluster's waits for a CPU.
        """
        if not has_sanitizer():
            return command.wait(TIMEOUT_SECONDS)
        elapsed_seconds = 0.0
        thread_times, sample_time = read_thread_times(self._processes), time.monotonic()
        while command.poll() is None:
            assert elapsed_seconds < TIMEOUT_SECONDS, f"timeout after {TIMEOUT_SECONDS} s: {command.args!r}"
            time.sleep(0.25)
            earlier_times, thread_times = thread_times, read_thread_times(self._processes)
            interval_seconds = time.monotonic() - sample_time
            sample_time += interval_seconds
            threads = thread_times.keys() & earlier_times.keys()
            run_seconds, wait_seconds = (
                sum(thread_times[thread][field] - earlier_times[thread][field] for thread in threads)
                for field in (0, 1)
            )
            # Concurrent threads wait at the same time, so their sum is divided by the mean number of runnable ones.
            runnable_count = max(1.0, (run_seconds + wait_seconds) / interval_seconds)
            elapsed_seconds += interval_seconds - wait_seconds / runnable_count
        return command.returncode

    def check_cleanup(self) -> None:
        """Cancels the jobs that have not ended, then asserts that jobs/ of every live worker becomes empty."""
        if self.scheduler is None:
            return
        assert self.scheduler.poll() is None, self.read_log("scheduler")
        for job in self.get_json("jobs"):
            if job["state"] in ("running", "collecting", "held"):
                self.run("cancel", job["id"])
        workers = self.workers.values()
        wait_until(
            lambda: not any(worker.process.poll() is None and worker.list_job_entries() for worker in workers),
            f"every {self.directory}/*/jobs is empty",
            timeout=30,
        )

    def _kill_detached_collectors(self) -> None:
        """Ends those that `submit --results` has left, which would wait for the scheduler's return without a limit."""
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                arguments = os.fsdecode((path / "cmdline").read_bytes()).split("\0")[:-1]
                if arguments[1:2] == ["collect"] and Path(arguments[-1]).parent == self.directory:
                    os.kill(int(path.name), signal.SIGKILL)

    def close(self) -> None:
        """Kills every process that this object started, and asserts that none has logged a sanitizer report."""
        for process in self._processes:
            process.send_signal(signal.SIGKILL)
        for process in self._processes:
            process.wait()
        self._kill_detached_collectors()
        for reservation in self._port_reservations:
            reservation.close()
        for path in sorted(self.directory.glob("*.log")):
            text = path.read_text(errors="replace")
            print(f"---- {path}\n{text[-4000:]}")
            assert "Sanitizer" not in text and "runtime error:" not in text, text
