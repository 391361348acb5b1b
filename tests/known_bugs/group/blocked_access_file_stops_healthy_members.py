"""While one member is missing, the other two read the access file every second on their consensus thread. If that
file is on a network file system that hangs, for example because the lost machine served it, the whole group stops.

strace, which needs the permission to attach, delays the two members' system calls on the access file by 10 minutes.
The trigger is the loss of a follower. --control has the same delay and loses no member."""

import signal
import subprocess
import time

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict

with Group() as group:
    access_path = group.write_access_file("members-access", group.addresses)
    for index in MEMBERS:
        group.start_member(index, access_path=access_path)
    follower = (group.wait_for_complete_group() + 1) % 3
    time.sleep(2)
    tracers = [
        subprocess.Popen(
            [
                "strace",
                "-f",
                "-o",
                "/dev/null",
                "-P",
                access_path,
                "-e",
                "trace=%file",
                "-e",
                "inject=%file:delay_enter=600s",
                "-p",
                str(group.get_member(index).pid),
            ],
            stderr=subprocess.PIPE,
            text=True,
        )
        for index in MEMBERS
        if index != follower
    ]
    try:
        for tracer in tracers:
            if "attached" not in (line := tracer.stderr.readline()):
                abort_setup(line)
        if not IS_CONTROL:
            group.stop_member(follower, signal.SIGKILL)
        time.sleep(10)
        result = group.run_command("jobs")
        print(f"jobs: exit_code={result.returncode} after {result.elapsed_seconds:.1f} s; states={group.get_states()}")
    finally:
        for tracer in tracers:
            tracer.kill()
            tracer.wait()
exit_with_verdict(
    result.returncode != 0,
    "the two remaining members do not answer" if result.returncode != 0 else "commands are answered",
)
