"""Pauses a test's handoff processes while the test's own process is stalled, and with it every proxy.

Usage: stall_watchdog.py BINARY MARKER MIN_PAUSE_SECONDS [EXEMPT_PROCESS_ID...]

It runs as a child that gets heartbeats on stdin, and creates the file MARKER before its first pause.
"""

import contextlib
import os
import select
import sys
import time
from pathlib import Path

from stall_command import list_children, pause_process

MARKER_NAME = "paused-by-watchdog"
HEARTBEAT_INTERVAL_SECONDS = 0.02
HEARTBEAT_TIMEOUT_SECONDS = 0.2


def main() -> None:
    binary, marker = map(Path, sys.argv[1:3])
    min_pause_seconds, exempt_ids = float(sys.argv[3]), set(map(int, sys.argv[4:]))
    test_process_id = os.getppid()
    print("ready", flush=True)
    while True:
        with contextlib.ExitStack() as resumptions:
            while not select.select([sys.stdin], [], [], HEARTBEAT_TIMEOUT_SECONDS)[0]:
                marker.touch()
                for process_id in set(list_children(test_process_id)) - exempt_ids:
                    # A child that is stopped before its exec would block the test in vfork.
                    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                        if Path(f"/proc/{process_id}/exe").readlink() == binary:
                            pause_process(process_id, resumptions)
                time.sleep(min_pause_seconds)
        if not os.read(sys.stdin.fileno(), 1 << 16):
            return


if __name__ == "__main__":
    main()
