"""One directory on which a single scheduler has refused to run as outdated supersedes the two current journals.

A follower misses three jobs, and then the other two members lose power. The operator tries "To go back" on the one
machine that is up. That scheduler exits with "outdated copy". When the other machines return, all three members start
on their directories. `journal/ended-generation` makes the outdated journal the newest, so the two current ones are
replaced, and the leaders exit. --control starts no single scheduler."""

import os
import signal
import time

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict, wait_until

with Group() as group:
    for index in MEMBERS:
        group.start_member(index)
    lagging = (group.wait_for_complete_group() + 1) % 3
    group.start_worker("worker")
    group.wait_for_workers(1)
    group.stop_member(lagging)
    job_ids = [int(group.run_command("submit", "--array", "1-2", "--", "sleep", "600").stdout) for _ in range(3)]
    time.sleep(2)  # The worker records its journal position once a second.
    for index in set(MEMBERS) - {lagging}:
        group.stop_member(index, signal.SIGKILL)
    os.remove(f"{group.get_state_directory(lagging)}/journal/generation")
    if not IS_CONTROL:
        single_access_path = group.write_access_file("single-access", [group.addresses[lagging]])
        group.processes["worker"].kill()
        group.processes["worker"].wait()
        single = group.start_member(lagging, access_path=single_access_path)
        worker = group.start_worker("worker", access_path=single_access_path)
        if not wait_until(lambda: single.poll() is not None, 20) or "outdated" not in group.read_log(
            f"member{lagging}"
        ):
            abort_setup("the single scheduler did not exit with the error for an outdated copy")
        worker.kill()
        worker.wait()
        group.start_worker("worker")
    members = [group.start_member(index) for index in MEMBERS]
    wait_until(lambda: sum(member.poll() is not None for member in members) >= 2, 10)
    kept_ids = [job["id"] for job in group.query_json("jobs", timeout_seconds=5) or []]
    print(f"acknowledged job_ids={job_ids}, listed job_ids={kept_ids}, states={group.get_states()}")
    for index in MEMBERS:
        print(*(line for line in group.read_log(f"member{index}").split("\n") if "compared" in line), sep="\n")
        print(group.read_last_line(f"member{index}"))
has_bug = kept_ids != job_ids
exit_with_verdict(has_bug, "the outdated journal replaced both current ones" if has_bug else "all jobs continue")
