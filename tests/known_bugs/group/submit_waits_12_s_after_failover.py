"""After a failover, `submit` is answered only after 1.2 leases if any worker has not reported.

The trigger is the loss of the leader's machine when it also runs a worker. --control loses only the member."""

import os
import signal

from group_harness import IS_CONTROL, MEMBERS, Group, exit_with_verdict, wait_until

with Group() as group:
    for index in MEMBERS:
        group.start_member(index)
    workers = [group.start_worker(f"worker{index}") for index in MEMBERS]
    leader = group.wait_for_complete_group()
    group.wait_for_workers(3)
    if not IS_CONTROL:
        os.killpg(workers[leader].pid, signal.SIGSTOP)  # A machine without power sends nothing.
    group.stop_member(leader, signal.SIGKILL)
    wait_until(lambda: "leader" in group.get_states(), 20)
    jobs = group.run_command("jobs")
    submit = group.run_command("submit", "--array", "1-2", "--", "true")
    print(
        f"with the new leader: jobs took {jobs.elapsed_seconds:.1f} s, "
        f"submit took {submit.elapsed_seconds:.1f} s {submit.stderr.strip()}"
    )
has_bug = submit.elapsed_seconds > 5
exit_with_verdict(has_bug, f"submit took {submit.elapsed_seconds:.1f} s, expected at most 5 s")
