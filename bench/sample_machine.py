#!/usr/bin/env python3
"""Prints this machine's cumulative counters as CSV until its worker exits. report_time_use.py reads them.

The machine should run one worker and nothing else.
"""

from __future__ import annotations

import argparse
import contextlib
import os
import time
from pathlib import Path
from typing import NamedTuple

SECTOR_BYTES = 512


class Sample(NamedTuple):
    """CPU times are in seconds, summed over the cores."""

    unix_seconds: float
    core_count: float
    busy: float
    idle: float
    io_wait: float  # Idle, while a thread waits for a disk.
    steal: float  # Taken by the host of a virtual machine.
    tasks: float  # Counted when a task's processes are reaped.
    worker: float  # All threads of the worker and of its supervisor.
    network_threads: float
    disk_threads: float
    tunnel: float  # A program that carries the machine's network traffic.
    received_bytes: float
    sent_bytes: float
    disk_read_bytes: float
    disk_written_bytes: float


def read_stat(path: Path) -> tuple[str, float, float]:
    """Returns the name, the CPU seconds and the reaped children's CPU seconds of a process or thread."""
    head, _, tail = path.read_text().rpartition(")")
    user, system, child_user, child_system = (int(word) / os.sysconf("SC_CLK_TCK") for word in tail.split()[11:15])
    return head.partition("(")[2], user + system, child_user + child_system


def take_sample(process_directories: list[Path], interface: str, tunnel_process_id: int | None) -> Sample:
    with open("/proc/stat") as stream:
        times = [int(word) / os.sysconf("SC_CLK_TCK") for word in stream.readline().split()[1:9]]
    idle, io_wait, steal = times[3], times[4], times[7]
    processes, threads = [read_stat(directory / "stat") for directory in process_directories], []
    for path in (path for directory in process_directories for path in directory.glob("task/*/stat")):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            threads.append(read_stat(path))
    statistics = Path("/sys/class/net", interface, "statistics")
    disks = [(path.parent / "stat").read_text().split() for path in Path("/sys/block").glob("*/device")]
    return Sample(
        time.time(),
        os.cpu_count() or 1,
        sum(times) - idle - io_wait - steal,
        idle,
        io_wait,
        steal,
        sum(children_seconds for _, _, children_seconds in processes),
        sum(seconds for _, seconds, _ in processes),
        sum(seconds for name, seconds, _ in threads if name == "data-port"),
        sum(seconds for name, seconds, _ in threads if name == "data-disk"),
        read_stat(Path(f"/proc/{tunnel_process_id}/stat"))[1] if tunnel_process_id else 0,
        int((statistics / "rx_bytes").read_text()),
        int((statistics / "tx_bytes").read_text()),
        sum(int(fields[2]) for fields in disks) * SECTOR_BYTES,
        sum(int(fields[6]) for fields in disks) * SECTOR_BYTES,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("process_ids", type=int, nargs="+", help="of the worker and of its task-supervisor")
    parser.add_argument("--interface", required=True, help="the network interface that carries the objects")
    parser.add_argument("--tunnel-process-id", type=int, help="of a program that implements the interface")
    parser.add_argument("--interval-seconds", type=float, default=0.5)
    arguments = parser.parse_args()
    process_directories = [Path(f"/proc/{process_id}") for process_id in arguments.process_ids]
    print(*Sample._fields, sep=",")
    while all(directory.exists() for directory in process_directories):
        sample = take_sample(process_directories, arguments.interface, arguments.tunnel_process_id)
        print(*(round(value, 2) for value in sample), sep=",", flush=True)
        time.sleep(arguments.interval_seconds)


if __name__ == "__main__":
    main()
