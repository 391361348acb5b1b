"""The directory of a member that a recovery has abandoned replaces the journals of the other two.

The abandoned history has had more generations than a journal remembers. With --control, it has had three.

Duration: 60 s
"""

from scenario import IS_CONTROL, Group, run_scenario

# isort: split
from group_harness import MEMBERS
from test_group_histories import start_group
from test_state_recovery import list_job_names, stop_group_with_lagging_member, submit_job, wait_for_equal_journals

GENERATION_COUNT = 3 if IS_CONTROL else 18


def recover_from(group, member, directory):
    for index in MEMBERS:
        group.replace_directory(index, directory if index == member else None)
    start_group(group)


def show_bug(cluster):
    group = Group(cluster)
    group.start_members()
    abandoned, survivor = stop_group_with_lagging_member(group)
    survivor_directory = group.save_directory(survivor)
    recover_from(group, abandoned, group.save_directory(abandoned))
    submit_job(cluster, "abandoned")
    for _ in range(GENERATION_COUNT - 1):
        group.kill_members()
        start_group(group)
    wait_for_equal_journals(group)
    group.kill_members()
    abandoned_directory = group.save_directory(abandoned)

    recover_from(group, survivor, survivor_directory)
    submit_job(cluster, "final")
    wait_for_equal_journals(group)
    group.kill_members()
    group.replace_directory(abandoned, abandoned_directory)
    start_group(group)
    if "final" not in (job_names := list_job_names(cluster)):
        return f"the group serves job_names={job_names}, without the acknowledged job final"


run_scenario(show_bug)
