"""Records a worker's jobs/ directory, or the traffic to the scheduler, at intervals, for check_history.py."""

import argparse
import contextlib
import glob
import os
import re
import stat
import time
from pathlib import Path

from logged_task import Record, append_record, get_time

# OBJECT.ATTEMPT.SIZE.CHECKSUM, as in docs/formats.md, including cache copies and their markers.
REPLICA_FILE_NAME = re.compile(r"\d+\.\d+\.\d+\.[0-9a-f]{32}(\.cache(\.synced)?)?")
OBJECT_NAME = re.compile(rb'"name": "([^"]+)"')
# Covers the start of an object's header, also inside the archive of a directory.
NAME_SEARCH_BYTES = 4096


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


def list_replicas(jobs_directory: Path) -> set[str]:
    """Returns the relative paths of the complete replicas and of the markers of synced cache copies."""
    paths = glob.glob("*/*", root_dir=jobs_directory)
    return {path for path in paths if REPLICA_FILE_NAME.fullmatch(os.path.basename(path))}


class Scanner:
    """Records the bytes of each job in a worker's directory, and the replicas added and removed between scans."""

    def __init__(self, history_directory: Path, worker: str, directory: Path, limit_bytes: int | None = None) -> None:
        self.limit_bytes = limit_bytes
        self._log_path = history_directory / f"{worker}.scans.history"
        self._worker = worker
        self._jobs_directory = directory / "jobs"
        self._replica_paths: set[str] | None = None

    def record_scan(self, sent_bytes: int = 0, exit_code: int | None = None) -> None:
        """`sent_bytes` is a counter that includes the worker's uploads. `exit_code` is that of a finished drain."""
        fields: Record = {"time": round(get_time(), 3), "jobs": scan_directory(self._jobs_directory)}
        paths = list_replicas(self._jobs_directory)
        fields["end_time"] = round(get_time(), 3)
        new_paths = sorted(paths - (self._replica_paths or set()))
        fields["added"] = {path: self._read_object_name(path) for path in new_paths}
        fields["removed"] = None if self._replica_paths is None else sorted(self._replica_paths - paths)
        fields |= {"limit_bytes": self.limit_bytes, "sent_bytes": sent_bytes, "exit_code": exit_code}
        append_record(self._log_path, "scan", worker=self._worker, **fields)
        self._replica_paths = paths

    def _read_object_name(self, path: str) -> str:
        """Returns the input name in the replica's header, or "" if it has none or was deleted."""
        with contextlib.suppress(OSError), open(self._jobs_directory / path, "rb", buffering=0) as file:
            if match := OBJECT_NAME.search(file.read(NAME_SEARCH_BYTES)):
                return match[1].decode(errors="replace")
        return ""


def record_traffic(history_directory: Path, received_bytes: int) -> None:
    """`received_bytes` is a counter that includes everything sent to the scheduler."""
    append_record(history_directory / "scheduler.traffic.history", "traffic", received_bytes=received_bytes)


def record_usage(history_directory: Path, name: str, **usage: int) -> None:
    append_record(history_directory / f"{name}.usage.history", "usage", name=name, usage=usage)


def measure_process(process_id: int, directory: Path) -> dict[str, int]:
    """Returns a process's descriptors and memory and the bytes outside jobs/, or nothing if it has exited."""
    try:
        resident_pages = int(Path(f"/proc/{process_id}/statm").read_text().split()[1])
        descriptor_count = len(os.listdir(f"/proc/{process_id}/fd"))
    except OSError:
        return {}
    return {
        "descriptor_count": descriptor_count,
        "resident_bytes": resident_pages * os.sysconf("SC_PAGE_SIZE"),
        "disk_bytes": sum(size for entry, size in scan_directory(directory).items() if entry != "jobs"),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory", type=Path)
    parser.add_argument("--worker", help="the worker's --name; omitted on the scheduler's machine")
    parser.add_argument("--directory", type=Path, help="the worker's --directory")
    parser.add_argument("--limit-bytes", type=int, help="the worker's --disk-limit")
    parser.add_argument("--interface", required=True, help="the network interface towards the other machines")
    parser.add_argument("--exit-code", type=int, help="the exit code of the worker, if its drain has just ended")
    parser.add_argument("--interval", type=float, default=0, help="seconds between scans; 0 scans once")
    options = parser.parse_args()
    if bool(options.worker) != bool(options.directory):
        parser.error("--worker and --directory must be given together")
    counters = Path("/sys/class/net", options.interface, "statistics")
    scanner = options.worker and Scanner(
        options.history_directory, options.worker, options.directory, options.limit_bytes
    )
    while True:
        if scanner:
            scanner.record_scan(int((counters / "tx_bytes").read_text()), options.exit_code)
        else:
            record_traffic(options.history_directory, int((counters / "rx_bytes").read_text()))
        if options.interval == 0:
            return
        time.sleep(options.interval)


if __name__ == "__main__":
    main()
