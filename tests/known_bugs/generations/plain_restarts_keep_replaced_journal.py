"""Restarts without any lost disk leave a `journal-replaced-*` for good, with a warning about missing records.

A follower that lags is killed again before it has caught up, and the group restarts once more. Its journal is a strict
prefix of the group's, but is two generations old. --control lets it catch up."""

import glob
import signal
from pathlib import Path

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict, wait_until


def submit_job():
    group.run_command("submit", "--array", "1-2", "--", "true").check_returncode()


def restart_members():
    for index in MEMBERS:
        group.stop_member(index, signal.SIGKILL)
    for index in MEMBERS:
        group.start_member(index)


with Group() as group:
    for index in MEMBERS:
        group.start_member(index)
    group.wait_for_complete_group()
    submit_job()
    wait_until(lambda: len({row["journal_position"] for row in group.query_json("schedulers")}) == 1, 5)
    group.stop_member(2)
    submit_job()
    reservation_path = Path(group.get_state_directory(2), "group-generation")
    reservation = reservation_path.read_bytes()
    restart_members()
    if not wait_until(lambda: reservation_path.read_bytes() != reservation, 20, 0.001):
        abort_setup("member index=2 did not join the second generation")
    if IS_CONTROL:
        group.wait_for_complete_group()
    group.stop_member(2, signal.SIGKILL)
    submit_job()
    restart_members()
    group.wait_for_complete_group()
    copies = glob.glob("state*/journal-replaced-*", root_dir=group.root)
exit_with_verdict(bool(copies), f"kept journals={copies}")
