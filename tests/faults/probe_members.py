"""Asks each member of a group for the jobs, whether it leads or not, and records the answers for check_history.py."""

import argparse
import contextlib
import json
import subprocess
import threading
from pathlib import Path

from logged_task import append_record, get_time

PROBE_INTERVAL_SECONDS = 0.2


def probe_member(binary: Path, history_directory: Path, access_file: Path, stop: threading.Event) -> None:
    """`access_file` names only that member, so the client does not look for the leader."""
    while not stop.wait(PROBE_INTERVAL_SECONDS):
        start = get_time()
        with contextlib.suppress(subprocess.CalledProcessError):
            command = [str(binary), "jobs", "--json", f"--access={access_file}"]
            jobs = json.loads(subprocess.check_output(command, stderr=subprocess.DEVNULL))
            last_job_id = max((job["id"] for job in jobs), default=0)
            live_job_ids = [job["id"] for job in jobs if job["state"] in ("running", "collecting")]
            fields = {"member": access_file.stem, "last_job_id": last_job_id, "live_job_ids": live_job_ids}
            append_record(history_directory / "members.history", "answer", start=start, **fields)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory", type=Path)
    parser.add_argument("access_files", type=Path, nargs="+", help="one per member, with only its address")
    parser.add_argument("--binary", type=Path, default="handoff")
    options = parser.parse_args()
    for access_file in options.access_files:
        arguments = (options.binary, options.history_directory, access_file, threading.Event())
        threading.Thread(target=probe_member, args=arguments).start()


if __name__ == "__main__":
    main()
