"""Runs a night of fleet_faults.py on real processes over loopback, faster than real time."""

from __future__ import annotations

import argparse
import contextlib
import heapq
import json
import math
import os
import signal
import socket
import subprocess
import sys
import time
import uuid
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from fleet_faults import Fault
from verify_results import find_wrong_results
from workload import Task, get_producer_names, get_sleep_seconds, read_tasks

SPEEDUP = 120
SIZE_SCALE = 0.0005
POLL_SECONDS = 0.02
STARTUP_SECONDS = 1  # From the start of the workers until the submit.
CLEANUP_TIMEOUT_SECONDS = 30
# The scheduler tells machines apart by their boot ids.
AS_OWN_MACHINE = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"']


def count_files(directory: Path) -> int:
    return sum(len(files) for _, _, files in os.walk(directory))


class Fleet:
    """A scheduler and its workers. Every start of a worker is a new machine with an empty disk."""

    def __init__(self, directory: Path, arguments: argparse.Namespace, faults: list[Fault]) -> None:
        self.directory, self.arguments = directory, arguments
        self.processes: list[subprocess.Popen[bytes]] = []
        self.workers: dict[int, tuple[subprocess.Popen[bytes], Path]] = {}
        self.zones: dict[int, str] = {}
        self.lifetimes: dict[int, int] = {}
        self.slowdowns: dict[int, tuple[float, float]] = {}  # By worker, the time and the factor.
        self.hung_task_descriptor: int | None = None
        # These follow from the faults alone, so that a worker's early exit cannot raise the bound.
        self.end_times: dict[int, float] = {}
        late_indexes = {fault.worker_index for fault in faults if fault.kind == "start"}
        self.events = [(0.0, "start", index) for index in range(arguments.workers) if index not in late_indexes]
        for fault in faults:
            self.add_fault(fault)
        heapq.heapify(self.events)

    def add_fault(self, fault: Fault) -> None:
        if fault.kind == "zone":
            self.zones[fault.worker_index] = f"z{fault.value:.0f}"
        elif fault.kind == "time_limit":
            self.lifetimes[fault.worker_index] = round(fault.duration_seconds / SPEEDUP)
        elif fault.kind in ("start", "empty_disk", "drain"):
            self.events.append((fault.time_seconds / SPEEDUP, fault.kind, fault.worker_index))
            if fault.kind != "start":
                delay_seconds = fault.duration_seconds + (fault.kind == "drain") * SPEEDUP
                self.events.append(((fault.time_seconds + delay_seconds) / SPEEDUP, "start", fault.worker_index))
        elif fault.kind == "slow_cpu":
            self.slowdowns[fault.worker_index] = fault.time_seconds / SPEEDUP, fault.value
        elif fault.kind == "hang_task":
            self.events.append((fault.time_seconds / SPEEDUP, "hang", fault.worker_index))
            self.events.append(((fault.time_seconds + fault.duration_seconds) / SPEEDUP, "wake", fault.worker_index))
        else:
            sys.exit(f"fault kind={fault.kind} needs --simulator")

    def stop_task(self, index: int) -> bool:
        """Sends SIGSTOP to the oldest task of the worker. Returns whether it has one."""
        for process_id in sorted(int(name) for name in os.listdir("/proc") if name.isdigit()):
            with contextlib.suppress(OSError):
                is_task = Path(f"/proc/{process_id}/comm").read_text() == "synthetic_task\n"
                if is_task and Path(f"/proc/{process_id}/cwd").readlink().is_relative_to(self.workers[index][1]):
                    self.hung_task_descriptor = os.pidfd_open(process_id)
                    signal.pidfd_send_signal(self.hung_task_descriptor, signal.SIGSTOP)
                    return True
        return False

    def continue_task(self) -> None:
        if self.hung_task_descriptor is not None:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self.hung_task_descriptor, signal.SIGCONT)

    def start_process(
        self, *arguments: object, prefix: Sequence[str] = (), stdout: int | None = None
    ) -> subprocess.Popen[bytes]:
        with open(self.directory / "log", "a") as log:
            command = [
                *prefix,
                self.arguments.binary.resolve(),
                "--access",
                self.directory / "access",
                *map(str, arguments),
            ]
            self.processes.append(subprocess.Popen(command, stdout=stdout or log, stderr=log))
        return self.processes[-1]

    def start_scheduler(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        self.start_process("access", "create", "--scheduler", address, "--output", self.directory / "access").wait()
        state_directory = self.directory / "state"
        self.start_process("scheduler", "--state-directory", state_directory, "--listen", address, "--http", "off")

    def start_workers(self) -> None:
        self.apply_events(0)

    def start_worker(self, index: int, elapsed_seconds: float) -> None:
        path = self.directory / f"w{index}-{len(self.processes)}"
        options = f"--name {path.name} --cpus {self.arguments.cpus} --listen 127.0.0.1:0 --disk-limit 2GiB"
        # A stated zone turns off the survey's test traffic, which does not shrink with the time.
        options += f" --zone {self.zones.get(index, 'all')}"
        if self.arguments.scenario not in ("steady", "three-zones", "zone"):
            options += " --ephemeral --drain-timeout 1s"
        if index in self.lifetimes:
            options += f" --time-limit {self.lifetimes[index]}s"
        boot_id_path = path.with_suffix(".id")
        boot_id_path.write_text(f"{uuid.uuid4()}\n")
        prefix = [*AS_OWN_MACHINE, str(boot_id_path)]
        if index in self.slowdowns:
            seconds, factor = self.slowdowns[index]
            slow_from = time.monotonic() + STARTUP_SECONDS + seconds
            prefix += ["env", f"SYNTHETIC_TASK_SLOWDOWN={factor}", f"SYNTHETIC_TASK_SLOW_FROM={slow_from}"]
        self.workers[index] = self.start_process("worker", "--directory", path, *options.split(), prefix=prefix), path
        self.end_times[index] = elapsed_seconds + self.lifetimes.get(index, math.inf)

    def apply_events(self, elapsed_seconds: float) -> None:
        while self.events and self.events[0][0] <= elapsed_seconds:
            _, kind, index = heapq.heappop(self.events)
            if kind == "start" and index not in self.workers:
                self.start_worker(index, elapsed_seconds)
            elif kind == "start":  # Its predecessor is still draining.
                heapq.heappush(self.events, (elapsed_seconds + 0.2, kind, index))
            elif kind == "hang":
                if not self.stop_task(index):
                    heapq.heappush(self.events, (elapsed_seconds + POLL_SECONDS, kind, index))
            elif kind == "wake":
                self.continue_task()
            elif index in self.workers:
                process = self.workers[index][0]
                self.end_times[index] = elapsed_seconds
                process.kill() if kind == "empty_disk" else process.terminate()
        for index, (process, path) in list(self.workers.items()):
            if process.poll() is not None:
                del self.workers[index]
                self.processes.append(subprocess.Popen(["rm", "-rf", path], stderr=subprocess.DEVNULL))

    def count_alive_cpus(self, elapsed_seconds: float) -> float:
        """A slow worker counts in proportion to its speed."""
        factors = {index: factor for index, (seconds, factor) in self.slowdowns.items() if seconds <= elapsed_seconds}
        indexes = [index for index, end_time in self.end_times.items() if end_time > elapsed_seconds]
        return int(self.arguments.cpus) * sum(1 / factors.get(index, 1) for index in indexes)

    def measure_trailing_cpu_seconds(self) -> float:
        """Returns the capacity that the fleet holds after the job. A fixed fleet counts as released at once."""
        return 0.0

    def wait_for_cleanup(self) -> bool:
        """Returns whether the workers and the store held no file of the job within the promised time."""
        deadline = time.monotonic() + CLEANUP_TIMEOUT_SECONDS
        directories = [self.directory / "store", *(path / "jobs" for _, path in self.workers.values())]
        while any(map(count_files, directories)):
            if time.monotonic() > deadline:
                return False
            time.sleep(0.2)
        return True

    def stop_processes(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()


def get_critical_path_seconds(tasks: list[Task]) -> float:
    end_seconds: dict[str, float] = {}
    for task in tasks:
        start_seconds = max((end_seconds[name] for name in get_producer_names(task)), default=0)
        end_seconds[task["name"]] = start_seconds + get_sleep_seconds(task)
    return max(end_seconds.values())


def run_job(fleet: Fleet, job_path: Path, tasks: list[Task]) -> dict[str, Any]:
    results_directory = fleet.directory / "results"
    work_seconds = sum(task.get("cpus", 1) * get_sleep_seconds(task) for task in tasks)
    path_seconds, store_file_count = get_critical_path_seconds(tasks), 0
    client = fleet.start_process("run", job_path, "--results", results_directory, "--json", stdout=subprocess.PIPE)
    start_time, elapsed_seconds, capacity_seconds, bound_seconds = time.monotonic(), 0.0, 0.0, 0.0
    while client.poll() is None:
        time.sleep(POLL_SECONDS)
        previous_seconds, elapsed_seconds = elapsed_seconds, time.monotonic() - start_time
        capacity_seconds += (elapsed_seconds - previous_seconds) * fleet.count_alive_cpus(elapsed_seconds)
        if int(elapsed_seconds) > int(previous_seconds):
            store_file_count = max(store_file_count, count_files(fleet.directory / "store"))
        if not bound_seconds and capacity_seconds >= work_seconds:
            bound_seconds = max(elapsed_seconds, path_seconds)
        if elapsed_seconds > fleet.arguments.timeout_seconds:
            return {"state": "unfinished", "makespan_s": round(elapsed_seconds), "bound_s": round(bound_seconds, 1)}
        fleet.apply_events(elapsed_seconds)
    output = client.communicate()[0]
    if not output:
        return {"state": "refused", "errors": (fleet.directory / "log").read_text().splitlines()[-1:]}
    status = json.loads(output)
    if status["state"] != "finished":
        return {"state": status["state"], "errors": status["errors"][:1]}
    capacity_seconds += fleet.measure_trailing_cpu_seconds()
    if not fleet.wait_for_cleanup():
        return {"state": "leaked"}
    wrong_paths, result_count = find_wrong_results(tasks, results_directory)
    if wrong_paths or not result_count:
        return {"state": "wrong", "result_count": result_count, "errors": wrong_paths[:1]}
    return {
        "state": "finished",
        "makespan_s": round(elapsed_seconds, 1),
        "bound_s": round(bound_seconds, 1),
        "unused_capacity_share": round(1 - work_seconds / capacity_seconds, 3),
        "rerun_count": status["rerun_count"],
        "backup_count": status.get("backup_count", 0),
        "moved_per_written": round(int(status["bytes_transferred"]) / int(status["bytes_written"]), 2),
        "max_store_file_count": store_file_count,
        "ratio": round(elapsed_seconds / bound_seconds, 3),
    }


def run_on_processes(
    tasks_path: Path, arguments: argparse.Namespace, faults: list[Fault], fleet_class: type[Fleet]
) -> dict[str, Any]:
    """Uses the directory of `tasks_path`, whose tasks must be scaled by SPEEDUP and SIZE_SCALE."""
    directory = tasks_path.parent
    job_path, store_directory = directory / "job.jsonl", directory / "store"
    store_directory.mkdir()
    header = {"name": "night", "priority": 0} | ({"store": f"file://{store_directory}"} if arguments.store else {})
    header |= {"speculate": True} if arguments.speculate else {}
    job_path.write_text(json.dumps(header) + "\n" + tasks_path.read_text())
    tasks, fleet = read_tasks(tasks_path), fleet_class(directory, arguments, faults)
    try:
        fleet.start_scheduler()
        fleet.start_workers()
        time.sleep(STARTUP_SECONDS)
        return run_job(fleet, job_path, tasks)
    finally:
        fleet.stop_processes()
