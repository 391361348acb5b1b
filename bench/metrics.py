"""Measurements that do not rely on what the system under test reports."""

from __future__ import annotations

import os
import re
import time
from contextlib import suppress
from pathlib import Path

from shapes import BROADCAST_PRODUCER


def get_cpu_seconds(pid: int) -> float:
    """Returns the CPU time of all threads of `pid`. The clock id is that of clock_getcpuclockid(3)."""
    return time.clock_gettime(~pid << 3 | 2)


def get_peak_rss_bytes(pid: int) -> int:
    return 1024 * int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0])


def stat_files(paths: list[str]) -> dict[int, tuple[str, int]]:
    """Returns the path and size by inode, for those of `paths` that exist."""
    files = {}
    for path in paths:
        with suppress(OSError):
            status = os.lstat(path)
            files[status.st_ino] = path, status.st_size
    return files


def update_peak_disk_bytes(directory: Path, peak_bytes: int) -> int:
    """Returns the larger of `peak_bytes` and the size of the files below `directory`, counting hard links once."""
    files = stat_files([f"{parent}/{name}" for parent, _, names in os.walk(directory) for name in names])
    if sum(size for _, size in files.values()) <= peak_bytes:
        return peak_bytes
    # A scan is not atomic. Only the files that a second pass finds again have certainly existed at the same time.
    remaining = stat_files([path for path, _ in files.values()])
    return max(peak_bytes, sum(size for inode, (_, size) in files.items() if inode in remaining))


def measure_broadcast_delays(log_directory: Path) -> list[float]:
    """Returns, for each worker that ran a reader, the seconds from the producer's end to its first reader's start."""
    finish_times, start_times = [], []
    for path in log_directory.iterdir():
        events = [line.split() for line in path.read_text().splitlines()]
        finish_times += [float(row[0]) for row in events if row[1] == BROADCAST_PRODUCER and row[3] == "finish"]
        start_times += sorted(float(row[0]) for row in events if row[1] != BROADCAST_PRODUCER)[:1]
    return [start_time - min(finish_times) for start_time in start_times]
