"""Records the real contents of a worker's jobs/ directory at intervals, for check_history.py."""

import argparse
import contextlib
import os
import stat
import time
from pathlib import Path

from logged_task import append_record, get_time


def scan_directory(root: Path) -> dict[str, int]:
    """Returns the file bytes below each entry of `root`. Hard links count once.

    It lists every path before it reads any size, so the counted files all existed at one instant.
    """
    _, directories, files = next(os.walk(root), ("", [], []))
    paths = {
        entry: [os.path.join(parent, name) for parent, _, names in os.walk(root / entry) for name in names]
        for entry in directories + files
    }
    sizes: dict[str, dict[int, int]] = {entry: {} for entry in paths}
    for entry, entry_paths in paths.items():
        for path in [str(root / entry), *entry_paths]:
            with contextlib.suppress(OSError):
                if stat.S_ISREG((status := os.lstat(path)).st_mode):
                    sizes[entry][status.st_ino] = status.st_size
    return {entry: sum(inodes.values()) for entry, inodes in sizes.items()}


def record_scan(history_directory: Path, worker: str, directory: Path, limit_bytes: int | None) -> None:
    fields = {"time": round(get_time(), 3), "jobs": scan_directory(directory / "jobs"), "limit_bytes": limit_bytes}
    append_record(history_directory / f"{worker}.scans.history", "scan", worker=worker, **fields)


def record_usage(history_directory: Path, name: str, **usage: int) -> None:
    append_record(history_directory / f"{name}.usage.history", "usage", name=name, usage=usage)


def measure_process(process_id: int, directory: Path) -> dict[str, int]:
    """Returns a process's descriptors and memory and the bytes in its `directory`, or nothing if it has exited."""
    try:
        resident_pages = int(Path(f"/proc/{process_id}/statm").read_text().split()[1])
        descriptor_count = len(os.listdir(f"/proc/{process_id}/fd"))
    except OSError:
        return {}
    return {
        "descriptor_count": descriptor_count,
        "resident_bytes": resident_pages * os.sysconf("SC_PAGE_SIZE"),
        "disk_bytes": sum(scan_directory(directory).values()),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory", type=Path)
    parser.add_argument("--worker", required=True, help="the worker's --name")
    parser.add_argument("--directory", type=Path, required=True, help="the worker's --directory")
    parser.add_argument("--limit-bytes", type=int, help="the worker's --disk-limit")
    parser.add_argument("--interval", type=float, default=0, help="seconds between scans; 0 scans once")
    options = parser.parse_args()
    while True:
        record_scan(options.history_directory, options.worker, options.directory, options.limit_bytes)
        if options.interval == 0:
            return
        time.sleep(options.interval)


if __name__ == "__main__":
    main()
