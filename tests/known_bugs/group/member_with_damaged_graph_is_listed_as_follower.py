"""After a restart of all members, one whose stored graph is damaged is listed as `follower`, logs nothing and fetches
nothing. It cannot take over: it exits as soon as it is elected.

The trigger flips one byte of one member's graph while all are stopped. The member then becomes the leader through the
documented handover: the only worker reaches it and not the other two. --control has no damage."""

import glob
import shutil

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict, wait_until

DAMAGED = 2


def flip_byte(path, offset):
    with open(path, "r+b") as stream:
        stream.seek(offset)
        value = stream.read(1)[0]
        stream.seek(offset)
        stream.write(bytes([value ^ 1]))


for _ in range(6):  # Repeats the setup if the damaged member wins the first election.
    with Group() as group:
        for index in MEMBERS:
            group.start_member(index)
        group.wait_for_complete_group()
        group.run_command("submit", "--array", "1-2", "--", "sleep", "600")
        wait_until(lambda: len({row["journal_position"] for row in group.query_json("schedulers")}) == 1, 10)
        for index in MEMBERS:
            group.get_member(index).kill()
        for index in MEMBERS:
            group.get_member(index).wait()
            shutil.move(group.get_path(f"member{index}.log"), group.get_path(f"member{index}-first.log"))
        if not IS_CONTROL:
            flip_byte(glob.glob(f"{group.get_state_directory(DAMAGED)}/graphs/*")[0], 40)
        for index in MEMBERS:
            group.start_member(index)
        wait_until(lambda: "leader" in group.get_states() or group.get_member(DAMAGED).poll() is not None, 30)
        if "leading from" in group.read_log(f"member{DAMAGED}"):
            continue
        wait_until(lambda: group.get_states()[DAMAGED] == "follower", 20)
        state = group.get_states()[DAMAGED]
        addresses = [group.addresses[index] if index == DAMAGED else group.allocate_address() for index in MEMBERS]
        group.start_worker("worker", access_path=group.write_access_file("worker-access", addresses))
        wait_until(lambda: "leading from" in group.read_log(f"member{DAMAGED}"), 40)
        has_exited = wait_until(lambda: group.get_member(DAMAGED).poll() is not None, 5)
        print(f"state={state} before the handover; has_exited={has_exited}: {group.read_last_line(f'member{DAMAGED}')}")
        break
else:
    abort_setup(f"member index={DAMAGED} won every first election")
has_bug = state == "follower" and has_exited
exit_with_verdict(
    has_bug, "a member that was listed as follower could not take over" if has_bug else "the listed state is correct"
)
