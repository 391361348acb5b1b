"""The documented way back to one scheduler keeps the one directory that may lack acknowledged records.

A record counts as durable on any two members, so the leader acknowledges jobs that only the followers have. The trigger
is a slow disk on the leader (--fsync-delay). All members then stop cleanly on SIGTERM, and the script follows "To go
back" in docs/failover.md. --control has no slow disk."""

import os
import signal

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict, wait_until

JOB_COUNT = 3

with Group() as group:
    for index in MEMBERS:
        group.start_member(index)
    # Restarts a follower with the slow disk, and then the other members until the slow one leads.
    slow_member = (group.wait_for_complete_group() + 1) % 3
    group.stop_member(slow_member)
    group.start_member(slow_member, *([] if IS_CONTROL else ["--fsync-delay", "900ms"]))
    for _ in range(20):
        if (leader := group.wait_for_complete_group()) == slow_member:
            break
        group.stop_member(leader)
        wait_until(lambda: "leader" in group.get_states(), 20)
        group.start_member(leader)
    else:
        abort_setup(f"member index={slow_member} did not become the leader")
    results = [group.run_command("submit", "--array", "1-2", "--", "true") for _ in range(JOB_COUNT)]
    job_ids = [int(result.stdout) for result in results if result.returncode == 0]
    rows = group.query_json("schedulers")
    for index in MEMBERS:
        group.get_member(index).send_signal(signal.SIGTERM)
    exit_codes = [group.get_member(index).wait(30) for index in MEMBERS]
    print(
        f"acknowledged job_ids={job_ids}; before the stop: "
        f"{[(row['state'], row['journal_position']) for row in rows]}; exit_codes={exit_codes}"
    )

    group.write_access_file("access", [group.addresses[leader]])
    os.remove(f"{group.get_state_directory(leader)}/journal/generation")
    group.start_member(leader)
    wait_until(lambda: group.get_states() == ["leader"], 20)
    kept_ids = [job["id"] for job in group.query_json("jobs")]
    print(f"the single scheduler has job_ids={kept_ids}")
has_bug = kept_ids != job_ids
exit_with_verdict(
    has_bug, "acknowledged jobs are missing without any error" if has_bug else "all acknowledged jobs are present"
)
