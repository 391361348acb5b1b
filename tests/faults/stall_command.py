"""Runs a command beside busy loops, and stops its processes at random times, as an overloaded machine does.

Usage: python3 tests/faults/stall_command.py --scope all -- python3 -m pytest tests/faults/test_leases.py
"""

import argparse
import contextlib
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path


def list_children(process_id: int) -> list[int]:
    children: list[int] = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in Path(f"/proc/{process_id}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                children += map(int, (thread / "children").read_text().split())
    return children


def send_signal(descriptor: int, signal_number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(descriptor, signal_number)


def pause_process(process_id: int, resumptions: contextlib.ExitStack) -> None:
    """Stops the process until `resumptions` is closed. A process that is stopped already is not resumed."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        if "State:\tT" not in Path(f"/proc/{process_id}/status").read_text():
            descriptor = os.pidfd_open(process_id)
            resumptions.callback(os.close, descriptor)
            resumptions.callback(send_signal, descriptor, signal.SIGCONT)
            send_signal(descriptor, signal.SIGSTOP)


def stall_processes(root_id: int, includes_descendants: bool, seconds: float) -> None:
    """Parents stop first and resume last, because they also send SIGSTOP and SIGCONT to their children."""
    process_ids = [root_id]
    with contextlib.ExitStack() as resumptions:
        for process_id in process_ids:
            pause_process(process_id, resumptions)
            process_ids += list_children(process_id) if includes_descendants else []
        time.sleep(seconds)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scope", choices=["root", "all"], default="all", help="root stops only the first process")
    parser.add_argument("--stall-seconds", type=float, default=9, help="the longest stall; the shortest is a tenth")
    parser.add_argument("--gap-seconds", type=float, default=2, help="the mean time between stalls")
    parser.add_argument("--stall-count", type=int, default=8)
    parser.add_argument("--loop-count", type=int, default=0, help="the number of busy loops")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    generator = random.Random(options.seed)
    with contextlib.ExitStack() as loops:
        for _ in range(options.loop_count):
            loops.callback(subprocess.Popen(["sh", "-c", "while kill -0 $PPID; do :; done"]).kill)
        command = subprocess.Popen(options.command)
        for _ in range(options.stall_count):
            with contextlib.suppress(subprocess.TimeoutExpired):
                return command.wait(options.gap_seconds * generator.uniform(0, 2))
            stall_processes(command.pid, options.scope == "all", options.stall_seconds * generator.uniform(0.1, 1))
        command.wait()
    return command.returncode


if __name__ == "__main__":
    sys.exit(main())
