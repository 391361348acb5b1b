"""A restarted member rewrites the graph of every retained job with two syncs each, and reports no progress until
the last one. After 60 s it takes its working disk for hung and exits, at every start.

strace delays each sync of the restarted member by 40 ms, as on a busy hard disk. The trigger is 1,000 finished jobs of
4 KB each, the number that a scheduler retains. --control has the same disk and 50 jobs.

Duration: 100 s
"""

import time
from concurrent.futures import ThreadPoolExecutor

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict, wait_until

JOB_COUNT = 50 if IS_CONTROL else 1000
SLOW_DISK = [
    "strace",
    "-f",
    "--seccomp-bpf",
    "-o",
    "/dev/null",
    "-e",
    "trace=fsync,fdatasync",
    "-e",
    "inject=fsync,fdatasync:delay_exit=40000",
]

with Group() as group, ThreadPoolExecutor(6) as executor:
    for index in MEMBERS:
        group.start_member(index)
    group.start_worker("worker")
    group.wait_for_complete_group()
    results = list(
        executor.map(
            lambda _: group.run_command("submit", "--array", "1-1", "--", "true", "x" * 4000), range(JOB_COUNT)
        )
    )
    if any(result.returncode != 0 for result in results):
        abort_setup("a submit failed")
    follower = (group.wait_for_complete_group() + 1) % 3
    group.stop_member(follower)
    start = time.monotonic()
    member = group.start_member(follower, wrapper=SLOW_DISK)
    wait_until(
        lambda: (
            member.poll() is not None
            or "caught up" in group.read_log(f"member{follower}").rsplit("is listening", 1)[-1]
        ),
        125,
        0.5,
    )
    time.sleep(1)
    state = group.get_states()[follower]
    print(
        f"job_count={JOB_COUNT}; after {time.monotonic() - start:.0f} "
        f"s the member has state={state} exit_code={member.poll()}"
    )
    print(group.read_last_line(f"member{follower}"))
has_bug = state != "follower"
exit_with_verdict(has_bug, "the restarted member does not catch up" if has_bug else "the restarted member follows")
