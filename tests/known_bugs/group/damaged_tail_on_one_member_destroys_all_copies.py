"""One damaged byte on one follower's disk makes all three members delete a job's graph and exit, permanently.

The trigger flips one byte of the last record in one running follower's journal segment. That follower then becomes the
leader through the documented handover: the only worker reaches it and not the other two members.
--control does the same handover without the damage.

Duration: 60 s
"""

import glob
import os
import struct
import time

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict, wait_until

HEADER_BYTES = 32


def damage_last_record(state_directory):
    path = max(glob.glob(f"{state_directory}/journal/segment-*"))
    with open(path, "r+b") as stream:
        data, offset, last_offset = stream.read(), HEADER_BYTES, None
        while offset + HEADER_BYTES <= len(data) and any(data[offset : offset + HEADER_BYTES]):
            last_offset = offset
            offset += HEADER_BYTES + struct.unpack_from("<Q", data, offset + 8)[0]
        stream.seek(last_offset + HEADER_BYTES)
        stream.write(bytes([data[last_offset + HEADER_BYTES] ^ 1]))
        stream.flush()
        os.fsync(stream.fileno())


def count_graphs(group):
    return [len(os.listdir(f"{group.get_state_directory(index)}/graphs")) for index in MEMBERS]


with Group() as group:
    for index in MEMBERS:
        group.start_member(index)
    leader = group.wait_for_complete_group()
    follower = (leader + 1) % 3
    for _ in range(2):
        if (result := group.run_command("submit", "--array", "1-2", "--", "sleep", "600")).returncode != 0:
            abort_setup(result.stderr)
    time.sleep(2)
    print(f"acknowledged 2 jobs; states={group.get_states()} graph_counts={count_graphs(group)}")
    if not IS_CONTROL:
        damage_last_record(group.get_state_directory(follower))
    addresses = [group.addresses[index] if index == follower else group.allocate_address() for index in MEMBERS]
    worker = group.start_worker("worker", access_path=group.write_access_file("worker-access", addresses))
    if not wait_until(lambda: "leading from" in group.read_log(f"member{follower}"), 30):
        abort_setup(f"member index={follower} did not become the leader")
    time.sleep(3)
    exit_codes = [group.get_member(index).poll() for index in MEMBERS]
    print(f"after the handover: exit_codes={exit_codes} graph_counts={count_graphs(group)}")
    for index in MEMBERS:
        print(f"  member{index}: {group.read_last_line(f'member{index}')}")

    # Restarts the members as a service manager would, with an empty directory in place of the damaged one.
    jobs, deadline = None, time.monotonic() + 45
    if exit_codes[follower] is not None:
        os.rename(group.get_state_directory(follower), group.get_path("damaged"))
    while not jobs and time.monotonic() < deadline:
        for index in MEMBERS:
            if group.get_member(index).poll() is not None:
                group.start_member(index)
        jobs = group.query_json("jobs", timeout_seconds=3)
    errors = {line for index in MEMBERS for line in group.read_log(f"member{index}").split("\n") if "graphs/" in line}
    print(f"after the restarts: job_count={len(jobs) if jobs else None}", *sorted(errors)[:1])
has_bug = len(jobs or []) != 2 or None not in exit_codes
exit_with_verdict(
    has_bug, "damage on one member stopped all three, or lost acknowledged jobs" if has_bug else "both jobs are intact"
)
