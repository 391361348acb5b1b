#!/usr/bin/env python3
"""Runs a campaign on real worker processes through a mass loss, a mass join, a mass drain and a scheduler restart.

It verifies every result and the cleanup. It needs root, and TMPDIR=/dev/shm spares the workers one shared disk.
"""

from __future__ import annotations

import argparse
import heapq
import json
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

from fleet_faults import Fault
from fleet_processes import Fleet, run_on_processes

BENCH_DIRECTORY = Path(__file__).resolve().parent
EVENT_INTERVAL_SECONDS = 15
# With tasks of a second, the job then outlasts the last event.
COHORTS_PER_WORKER = 2


class MassEventFleet(Fleet):
    """30% of the workers are killed, half as many as at the start join, 30% drain, and the leader is killed."""

    def __init__(self, directory: Path, arguments: argparse.Namespace, faults: list[Fault]) -> None:
        super().__init__(directory, arguments, faults)
        self.schedulers: dict[str, subprocess.Popen[bytes]] = {}  # By address.
        self.draining_workers: list[subprocess.Popen[bytes]] = []
        self.has_restarted = False
        worker_count = arguments.workers
        indexes_by_kind = {
            "empty_disk": [index for index in range(worker_count) if index % 10 < 3],
            "start": list(range(worker_count, worker_count + worker_count // 2)),
            "drain": [index for index in range(worker_count) if index % 10 >= 7],
        }
        for position, (kind, indexes) in enumerate(indexes_by_kind.items(), 1):
            self.events += [(position * EVENT_INTERVAL_SECONDS, kind, index) for index in indexes]
        heapq.heapify(self.events)

    def start_scheduler(self) -> None:
        probes = [socket.create_server(("127.0.0.1", 0)) for _ in range(self.arguments.schedulers)]
        addresses = [f"127.0.0.1:{probe.getsockname()[1]}" for probe in probes]
        for probe in probes:
            probe.close()
        options = [f"--scheduler={address}" for address in addresses]
        self.start_process("access", "create", *options, "--output", self.directory / "access").wait()
        for address in addresses:
            self.start_member(address)

    def start_member(self, address: str) -> None:
        state_directory = self.directory / f"state-{address.rpartition(':')[2]}"
        options = ("--state-directory", state_directory, "--listen", address, "--http", "off")
        self.schedulers[address] = self.start_process("scheduler", *options)

    def find_leader_address(self) -> str:
        if len(self.schedulers) == 1:
            return next(iter(self.schedulers))
        rows = json.loads(self.start_process("schedulers", "--json", stdout=subprocess.PIPE).communicate()[0])
        return next(str(row["address"]) for row in rows if row["state"] == "leader")

    def apply_events(self, elapsed_seconds: float) -> None:
        self.draining_workers += [
            self.workers[index][0]
            for seconds, kind, index in self.events
            if kind == "drain" and seconds <= elapsed_seconds
        ]
        super().apply_events(elapsed_seconds)
        if elapsed_seconds >= 4 * EVENT_INTERVAL_SECONDS and not self.has_restarted:
            self.has_restarted = True
            address = self.find_leader_address()
            self.schedulers[address].kill()
            self.schedulers[address].wait()
            self.start_member(address)

    def wait_for_cleanup(self) -> bool:
        """Also checks that the run has tested what it should."""
        if not self.has_restarted:
            raise RuntimeError(f"the job ended before the restart at {4 * EVENT_INTERVAL_SECONDS} s")
        if exit_codes := [code for process in self.draining_workers if (code := process.poll()) != 0]:
            raise RuntimeError(f"{len(exit_codes)} drains are incomplete: exit_codes={set(exit_codes)}")
        return super().wait_for_cleanup()


def main() -> int:
    parser = argparse.ArgumentParser(description=f"{__doc__}\n{MassEventFleet.__doc__}")
    parser.add_argument("--binary", type=Path, default=BENCH_DIRECTORY.parent / "build" / "handoff")
    parser.add_argument("--workers", type=int, default=200)
    parser.add_argument("--schedulers", type=int, choices=[1, 3], default=1, help="3 for a group")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--timeout-seconds", type=float, default=330)
    parser.set_defaults(cpus=1, scenario="steady", store=False, speculate=False)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="mass-events-", ignore_cleanup_errors=True) as directory:
        program, tasks_path = Path(directory, "synthetic_task"), Path(directory, "tasks.jsonl")
        subprocess.run(["cc", "-O3", "-static", "-o", program, BENCH_DIRECTORY / "synthetic_task.c"], check=True)
        options = f"--cohorts {COHORTS_PER_WORKER * arguments.workers} --batch-size 25 --seed {arguments.seed}"
        options += " --sleep-ms 1000 --min-bytes 1000 --max-bytes 50000 --panel-bytes 100000"
        command = [sys.executable, "-B", BENCH_DIRECTORY / "generate_campaign.py", "--program", program]
        tasks_path.write_bytes(subprocess.check_output([*map(str, command), *options.split()]))
        report = run_on_processes(tasks_path, arguments, [], MassEventFleet)
    print(f"seed={arguments.seed}", *(f"{name}={value}" for name, value in report.items()))
    return int(report["state"] != "finished")


if __name__ == "__main__":
    sys.exit(main())
