"""A local cluster whose links pass through proxies, and which records its faults and its workers' directories."""

import contextlib
import json
import math
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import stall_watchdog
from check_history import check_history
from check_storage import CLEANUP_SECONDS
from harness import BINARY, TIMEOUT_SECONDS, Argument, Cluster, Worker, reserve_port, wait_until
from history import SCHEDULER, Attempt, History, load_history
from load import read_results, record_outcome, record_submit
from logged_task import Record, read_object
from monitor import Scanner, measure_process
from proxy import Proxy
from workload import Workload

LEASE_SECONDS = 3
# For the restart of a scheduler whose grace period must outlast a reconnect, also on a machine that stalls.
LONG_LEASE_SECONDS = 24
MEGABYTE = 1_000_000


def pin_task(shape: int) -> Record:
    """Returns task keys that fit only workers of this shape: each further shape has more CPUs and less memory."""
    return {"cpus": shape + 1, "memory": f"{9 - shape}GiB"}


class FaultCluster(Cluster):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.history_directory = directory / "history"
        self.history_directory.mkdir()
        self.environment["HISTORY_DIRECTORY"] = str(self.history_directory)
        self.control_links: dict[str, Proxy] = {}  # By worker name, towards the scheduler.
        self.data_links: dict[str, Proxy] = {}  # By worker name, towards its data port.
        self.data_ports: dict[str, int] = {}
        self._scanners: dict[str, Scanner] = {}
        self._scan_lock = threading.Lock()
        self._open_faults: dict[str, tuple[str, float]] = {}
        self._submitted: dict[str, tuple[int, Path]] = {}
        self._resources = contextlib.ExitStack()
        self._is_closing = threading.Event()
        self._scanner = threading.Thread(target=self._scan_periodically)
        self._scanner.start()

    def create_control_link(self, name: str) -> Path:
        """Returns an access file that reaches the scheduler through control_links[name]."""
        path = self.directory / f"{name}.access"
        if name not in self.control_links:
            link = self.control_links[name] = Proxy(int(self.address.rpartition(":")[2]))
            self._resources.callback(link.close)
            path.touch(0o600)
            path.write_text(self.access_file.read_text().replace(self.address, link.address))
        return path

    def create_data_link(self, name: str) -> Proxy:
        """Returns data_links[name], which may be configured before the worker starts."""
        if name not in self.data_links:
            self.data_ports[name] = self._resources.enter_context(reserve_port()).getsockname()[1]
            self.data_links[name] = Proxy(self.data_ports[name])
            self._resources.callback(self.data_links[name].close)
        return self.data_links[name]

    def add_worker(
        self, name: str, *arguments: Argument, shape: int = 0, disk_limit: int | None = None, wait: bool = True
    ) -> Worker:
        """Starts a worker with the resources of pin_task(shape). A `name` that was used before keeps its directory."""
        self.create_data_link(name)
        directory = self.directory / name
        options: list[Argument] = ["--name", name, "--directory", directory, "--access", self.create_control_link(name)]
        options += ["--listen", f"127.0.0.1:{self.data_ports[name]}", "--advertise", self.data_links[name].address]
        options += [f"--{key}={value}" for key, value in pin_task(shape).items()]
        options += [f"--disk-limit={disk_limit}"] if disk_limit else []
        self._scanners.setdefault(name, Scanner(self.history_directory, name, directory)).limit_bytes = disk_limit
        worker = self.workers[name] = Worker(name, directory, self.spawn(name, "worker", *options, *arguments))
        self.end_fault(name)
        if wait:
            self.wait_for_workers([name])
        return worker

    def begin_fault(self, kind: str, target: str) -> None:
        self.end_fault(target)
        self._open_faults[target] = (kind, time.time())

    def end_fault(self, target: str, end: float | None = None) -> None:
        if target in self._open_faults:
            kind, start = self._open_faults.pop(target)
            with (self.history_directory / "injected.faults").open("a") as log:
                log.write(f"{kind} {target} {start} {end or time.time()}\n")

    def kill_worker(self, name: str) -> None:
        self.begin_fault("kill", name)
        self.workers[name].kill()

    def kill_scheduler(self) -> None:
        self.begin_fault("kill", SCHEDULER)
        super().kill_scheduler()

    def start_scheduler(self, *arguments: Argument) -> None:
        super().start_scheduler(*arguments)
        self.end_fault(SCHEDULER)

    def start_stall_watchdog(self, *exempt_processes: subprocess.Popen[bytes]) -> None:
        """From now on, a stall of the test's process also pauses its handoff processes, except `exempt_processes`.

        Otherwise it is a partition of every link that the test did not inject. A scheduler excludes a pause from its
        timeouts if it exceeds a fifth of the lease, so each pause lasts longer than that.
        """
        marker = self.directory / stall_watchdog.MARKER_NAME
        arguments = [BINARY, marker, LEASE_SECONDS / 4, *(process.pid for process in exempt_processes)]
        command = [sys.executable, stall_watchdog.__file__, *map(str, arguments)]
        watchdog = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        assert watchdog.stdout is not None and watchdog.stdout.readline()

        def send_heartbeats() -> None:
            with watchdog:
                while watchdog.stdin and not self._is_closing.wait(stall_watchdog.HEARTBEAT_INTERVAL_SECONDS):
                    watchdog.stdin.write(b".")

        heartbeat_thread = threading.Thread(target=send_heartbeats)
        heartbeat_thread.start()
        self._resources.callback(heartbeat_thread.join)

    def measure_schedulers(self) -> dict[str, dict[str, int]]:
        process = self.scheduler
        return {SCHEDULER: measure_process(process.pid, self.state_directory)} if process else {}

    def get_process(self, target: str) -> subprocess.Popen[bytes]:
        process = self.scheduler if target == SCHEDULER else self.workers[target].process
        assert process is not None
        return process

    @contextlib.contextmanager
    def hang_process(self, target: str) -> Iterator[None]:
        self.begin_fault("hang", target)
        self.get_process(target).send_signal(signal.SIGSTOP)
        yield
        self.get_process(target).send_signal(signal.SIGCONT)
        self.end_fault(target)

    @contextlib.contextmanager
    def partition_worker(self, name: str, direction: str = "both") -> Iterator[None]:
        """Holds the bytes of the worker's links that it sends (`outbound`), receives (`inbound`), or `both`."""
        control, data = self.control_links[name], self.data_links[name]
        self.begin_fault("partition", name)
        control.to_server.is_held = data.to_client.is_held = direction != "inbound"
        control.to_client.is_held = data.to_server.is_held = direction != "outbound"
        yield
        control.release()
        data.release()
        self.end_fault(name)

    def submit_workload(self, workload: Workload, *arguments: Argument) -> int:
        record_submit(self.history_directory, workload)
        job_id = int(self.run("submit", workload.write_job(self.directory), *arguments).stdout)
        self._submitted[workload.name] = (job_id, self.get_results_directory(workload))
        return job_id

    def resume_workload(self, workload: Workload, expected_state: str = "finished") -> Record:
        """Like submit_workload and finish_workload, with `run --resume`."""
        directory = self.get_results_directory(workload)
        workload.job_name = f"{workload.name}.{len(self.get_json('jobs'))}"
        resume = {"results": read_results(workload, directory), "lineages": workload.compute_lineages()}
        record_submit(self.history_directory, workload, resume)
        arguments: list[Argument] = [workload.write_job(self.directory), "--results", directory, "--resume", "--json"]
        status: Record = json.loads(self.run("run", *arguments, exit_code=int(expected_state != "finished")).stdout)
        record_outcome(self.history_directory, workload, status, directory)
        assert status["state"] == expected_state, status
        return status

    def get_results_directory(self, workload: Workload) -> Path:
        return self.directory / f"{workload.name}.results"

    def start_collector(self, workload: Workload) -> subprocess.Popen[bytes]:
        job_id, directory = self._submitted[workload.name]
        return self.spawn("collector", "collect", job_id, "--results", directory)

    def finish_workload(self, workload: Workload, expected_state: str = "finished") -> Record:
        """Collects the job to its end, records the outcome, and returns the status."""
        job_id, directory = self._submitted[workload.name]
        self.run("collect", job_id, "--results", directory, exit_code=int(expected_state != "finished"))
        status: Record = self.get_status(job_id)
        record_outcome(self.history_directory, workload, status, directory)
        assert status["state"] == expected_state, status
        return status

    def read_result(self, workload: Workload, name: str) -> Record:
        return read_object(str(self.get_results_directory(workload) / name), workload.name, name)

    def load_history(self) -> History:
        return load_history(self.history_directory, LEASE_SECONDS)

    def list_attempts(self, task: str) -> list[Attempt]:
        return [attempt for job in self.load_history().jobs.values() for attempt in job.attempts[task]]

    def wait_for_start(self, task: str, number: int = 1) -> Attempt:
        """Returns the attempt once it has read its inputs."""
        return wait_until(
            lambda: [attempt for attempt in self.list_attempts(task) if attempt.number == number and attempt.read],
            f"attempt {number} of {task} starts",
        )[0]

    def count_attempts(self) -> dict[str, int]:
        jobs = self.load_history().jobs.values()
        return {task: len(attempts) for job in jobs for task, attempts in job.attempts.items()}

    def find_files(self, name: str, min_bytes: int) -> list[Path]:
        """Returns the worker's files of at least `min_bytes`, outside sandboxes."""
        paths = []
        for path in self.workers[name].list_job_entries():
            with contextlib.suppress(OSError):
                if path.parent.parent.name == "jobs" and path.is_file() and path.stat().st_size >= min_bytes:
                    paths.append(path)
        return paths

    def list_holders(self, min_bytes: int) -> list[str]:
        """Returns the running workers that have a file of at least `min_bytes`."""
        running = (name for name, worker in self.workers.items() if worker.process.poll() is None)
        return [name for name in running if self.find_files(name, min_bytes)]

    def list_process_ids(self) -> list[int]:
        """Returns the processes that descend from this object, including orphans, by their environment."""
        marker = f"HISTORY_DIRECTORY={self.history_directory}\0".encode()
        process_ids = []
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if marker in (path / "environ").read_bytes():
                    process_ids.append(int(path.name))
        return process_ids

    def list_job_references(self) -> list[str]:
        """Returns the working directories and open files of the cluster's processes below any worker's jobs/."""
        references = []
        for process_id in self.list_process_ids():
            with contextlib.suppress(OSError):
                for link in [Path(f"/proc/{process_id}/cwd"), *Path(f"/proc/{process_id}/fd").iterdir()]:
                    with contextlib.suppress(OSError):
                        references.append(f"{process_id}: {os.readlink(link)}")
        return [reference for reference in references if "/jobs/" in reference or "/handoff-task" in reference]

    def check_running(self, name: str) -> None:
        exit_code = self.get_process(name).poll()
        assert exit_code is None, f"worker {name} ended with exit_code={exit_code}\n{self.read_log(name)}"

    def finish_history(self) -> History:
        """Asserts that no worker has crashed and that the jobs leave nothing behind, and returns the history."""
        for name in self.workers.keys() - self._open_faults.keys():
            self.check_running(name)
        self.check_cleanup()
        wait_until(lambda: not self.list_job_references(), "no process uses a job's files", CLEANUP_SECONDS)
        self._stop_scanner()
        for target in list(self._open_faults):
            self.end_fault(target, math.inf)
        self._scan_workers()
        return self.load_history()

    def check_promises(self, *allowed_kinds: str) -> None:
        violations = [item for item in check_history(self.finish_history()) if item.kind not in allowed_kinds]
        assert not violations, "\n".join(map(str, violations))

    def wait_for_exit(self, target: str) -> int:
        return self.get_process(target).wait(TIMEOUT_SECONDS)

    def close(self) -> None:
        self._stop_scanner()
        with self._resources:
            super().close()

    def scan_worker(self, name: str, exit_code: int | None = None) -> None:
        with self._scan_lock:
            self._scanners[name].record_scan(self.data_links[name].to_client.byte_count, exit_code)

    def _scan_workers(self) -> None:
        for name in list(self._scanners):
            self.scan_worker(name)

    def _scan_periodically(self) -> None:
        while not self._is_closing.wait(0.2):
            self._scan_workers()

    def _stop_scanner(self) -> None:
        self._is_closing.set()
        self._scanner.join()
