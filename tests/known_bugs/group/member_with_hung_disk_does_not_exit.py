"""A member whose disk hangs must exit after a minute. It closes its port, but neither exits nor logs the cause until
the blocked call returns.

strace, which needs the permission to attach, blocks the next fdatasync of a follower's journal thread for 10 minutes.
--control blocks it for 65 s, after which the member exits.

Duration: 110 s
"""

import os
import subprocess
import time
from pathlib import Path

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict, wait_until

DELAY_SECONDS = 65 if IS_CONTROL else 600
TIMEOUT_SECONDS = 110

with Group() as group:
    for index in MEMBERS:
        group.start_member(index)
    follower = (group.wait_for_complete_group() + 1) % 3
    member = group.get_member(follower)
    thread_id = next(
        name
        for name in os.listdir(f"/proc/{member.pid}/task")
        if Path(f"/proc/{member.pid}/task/{name}/comm").read_text().strip() == "journal"
    )
    tracer = subprocess.Popen(
        [
            "strace",
            "-o",
            "/dev/null",
            "-e",
            "trace=fdatasync",
            "-e",
            f"inject=fdatasync:delay_enter={DELAY_SECONDS}s:when=1",
            "-p",
            thread_id,
        ],
        stderr=subprocess.PIPE,
        text=True,
        start_new_session=True,
    )
    try:
        if "attached" not in (line := tracer.stderr.readline()):
            abort_setup(line)
        start = time.monotonic()
        group.run_command("submit", "--array", "1-1", "--", "true")
        # An exited main thread is a zombie until the tracer releases the other thread.
        has_exited = wait_until(
            lambda: Path(f"/proc/{member.pid}/stat").read_text().rsplit(") ", 1)[1][0] == "Z", TIMEOUT_SECONDS, 0.5
        )
        print(f"after {time.monotonic() - start:.0f} s: has_exited={has_exited} state={group.get_states()[follower]}")
        print("last log line:", group.read_last_line(f"member{follower}"))
    finally:
        tracer.kill()
        tracer.wait()
exit_with_verdict(
    not has_exited, "the member has exited" if has_exited else f"the member still runs after {TIMEOUT_SECONDS} s"
)
