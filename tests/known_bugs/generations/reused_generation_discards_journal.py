"""The two documented recoveries give two histories the same generation number, and one is deleted without a copy.

Members 0 and 1 are lost, and the group continues from member 2, which lags. It acknowledges a job, in generation
2. The directory of member 0 is found, and starts with two empty ones, which is generation 2 again. When member 2
returns on its directory, its journal counts as a prefix and is deleted: no `journal-replaced-*`, no warning. With
--restart, all members restart instead, and the abandoned history wins if it is longer. --control restarts the
final group twice before, so that the numbers differ."""

import glob
import os
import signal
import sys
import time

from group_harness import IS_CONTROL, MEMBERS, Group, exit_with_verdict

IS_RESTART = "--restart" in sys.argv


def start_group():
    for index in MEMBERS:
        group.start_member(index)
    group.wait_for_complete_group(15)


def stop_members(indexes):
    for index in indexes:
        group.stop_member(index, signal.SIGKILL)


def submit_jobs(name, job_count):
    group.write_file("job.toml", f'name = "{name}"\n[tasks.task]\ncommand = "true"\n')
    for _ in range(job_count):
        group.run_command("submit", "job.toml").check_returncode()


def move_directory(source, target):
    os.rename(group.get_path(source), group.get_path(target))


with Group() as group:
    start_group()
    submit_jobs("first", 1)
    time.sleep(0.5)  # Member 2 needs the cluster_id.
    stop_members([2])
    submit_jobs("first", 3)
    stop_members([0, 1])
    move_directory("state0", "lost0")
    move_directory("state1", "lost1")
    start_group()
    submit_jobs("survivor", 12 if IS_RESTART else 1)
    stop_members(MEMBERS)
    for index in MEMBERS:
        move_directory(f"state{index}", f"abandoned{index}")
    move_directory("lost0", "state0")
    start_group()
    for _ in range(2 if IS_CONTROL else 0):
        submit_jobs("first", 1)
        stop_members(MEMBERS)
        start_group()
    submit_jobs("final", 1)
    stop_members(MEMBERS if IS_RESTART else [2])
    move_directory("state2", "unused2")
    move_directory("abandoned2", "state2")
    for index in MEMBERS if IS_RESTART else [2]:
        group.start_member(index)
    group.wait_for_complete_group(15)
    names = sorted({job["name"] for job in group.query_json("jobs")})
    copies = glob.glob("state*/journal-replaced-*", root_dir=group.root)
exit_with_verdict("final" not in names or not copies, f"job names={names}, kept journals={copies}")
