"""After a power cut, one damaged graph on the member with the longest journal stops the whole group at every start.

The leader has more records than its followers, because their disks are slower. Its journal becomes the base, no other
member is current, and it exits on the graph although both others have an intact copy. --control damages no graph."""

import glob
import re
import signal
import time

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict, wait_until

with Group() as group:
    for index in MEMBERS:
        group.start_member(index)
    leader = group.wait_for_complete_group()
    for _ in range(3):
        group.run_command("submit", "--array", "1-2", "--", "true").check_returncode()
    wait_until(lambda: len({row["journal_position"] for row in group.query_json("schedulers")}) == 1, 5)
    for index in set(MEMBERS) - {leader}:
        group.stop_member(index)
        group.start_member(index, "--fsync-delay", "700ms")
        if group.wait_for_complete_group() != leader:
            abort_setup("the leader has changed")
    cancels = []
    for job_id in (1, 2):  # The followers' disks are still busy with an earlier entry when the second record arrives.
        cancels.append(group.start_process("cancel", "cancel", job_id))
        time.sleep(0.1)
    for cancel in cancels:
        cancel.kill()
    for index in MEMBERS:
        group.stop_member(index, signal.SIGKILL)
    for path in [] if IS_CONTROL else glob.glob(f"{group.get_state_directory(leader)}/graphs/*"):
        with open(path, "r+b") as stream:
            stream.seek(60)
            stream.write(b"\xff")
    for index in MEMBERS:
        group.start_member(index)
    exit_count = 0

    def has_leader():
        global exit_count
        if group.get_member(leader).poll() is not None:  # As a service manager does.
            print(group.read_last_line(f"member{leader}"))
            exit_count += 1
            group.start_member(leader)
        return group.run_command("jobs", timeout_seconds=2).returncode == 0

    is_available = wait_until(has_leader, 22)
    comparisons = [line for line in group.read_log(f"member{(leader + 1) % 3}").split("\n") if "compared" in line]
    print(*comparisons[1:], sep="\n")
    if re.search(r"journal_position=(\d+), and this member has \1$", comparisons[-1]):
        abort_setup("the leader's journal was not the longest")
exit_with_verdict(not is_available, f"is_available={is_available} after exit_count={exit_count}")
