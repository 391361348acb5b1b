"""Step 2 of "To go back" starts a new cluster on a member that has not caught up, instead of refusing.

A member with an empty directory has joined the group and is stopped before it has fetched the journal. Its directory
has `group-generation` and no `journal/generation`. The command that should only print the position starts a scheduler
with a new cluster_id, and the three directories then cannot form a group. --control lets the member catch up."""

import os
import shutil
import signal

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict, wait_until

with Group() as group:
    for index in MEMBERS:
        group.start_member(index)
    replaced = (group.wait_for_complete_group() + 1) % 3
    group.run_command("submit", "--array", "1-2", "--", "true")
    group.stop_member(replaced)
    directory = group.get_state_directory(replaced)
    shutil.rmtree(directory)
    group.start_member(replaced)
    if not wait_until(lambda: os.path.exists(f"{directory}/group-generation"), 20, 0.001):
        abort_setup("the member did not join within 20 s")
    if IS_CONTROL:
        group.wait_for_complete_group()
    for index in sorted(MEMBERS, key=lambda index: index != replaced):
        group.stop_member(index, signal.SIGKILL)
    if os.path.exists(f"{directory}/journal/generation") != IS_CONTROL:
        abort_setup("the member caught up before it was stopped")
    single = group.start_member(replaced, access_path=group.write_access_file("single", [group.addresses[replaced]]))
    is_refused = wait_until(lambda: single.poll() is not None, 3)
    print(group.read_last_line(f"member{replaced}"))
    if not is_refused:
        group.stop_member(replaced)
    for index in MEMBERS:
        group.start_member(index)
    has_leader = wait_until(lambda: "leader" in group.get_states(), 12)
    print(group.read_last_line(f"member{replaced}"))
exit_with_verdict(not is_refused or not has_leader, f"is_refused={is_refused}, group has_leader={has_leader}")
