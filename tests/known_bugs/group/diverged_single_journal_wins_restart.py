"""The diverged journal of a single scheduler replaces the journal that two members share.

A single scheduler's machine is lost, and a group continues from its backup. When that disk returns and all three
members restart, it wins because it has more records. With --rollback the histories swap roles: a conversion
to a group is undone from the backup, and at the second conversion one member still has its directory of the first.
In the control the abandoned journal is the shorter one.
"""

import sys

from scenario import IS_CONTROL, Group, holds_within, run_scenario, wait_until

JOB = 'name = "{name}"\n[tasks.task]\ncommand = "true"\n'
ABANDONED_COUNT, CURRENT_COUNT = (1, 12) if IS_CONTROL else (12, 1)


def submit_jobs(cluster, name, count):
    for _ in range(count):
        cluster.submit(JOB.format(name=name))


def run_single_scheduler(group, name, count):
    group.write_access_file(group.cluster.access_file, group.addresses[:1])
    group.start_members(0)
    wait_until(lambda: group.get_states() == ["leader"])
    submit_jobs(group.cluster, name, count)
    group.kill_members(0)
    group.write_access_file(group.cluster.access_file, group.addresses)


def run_group(group, name, count):
    group.start_members()
    group.wait_for_all_members()
    submit_jobs(group.cluster, name, count)
    wait_until(lambda: len({row["journal_position"] for row in group.cluster.get_json("schedulers")}) == 1)
    group.kill_members()


def check_restart(cluster):
    group = Group(cluster)
    run_single_scheduler(group, "early", 1)
    backup = group.save_directory(0).rename(cluster.directory / "backup")
    if "--rollback" in sys.argv:
        run_group(group, "abandoned", ABANDONED_COUNT)
        group.replace_directory(0, backup)
        run_single_scheduler(group, "current", CURRENT_COUNT)
        group.replace_directory(2, None)
    else:
        run_single_scheduler(group, "abandoned", ABANDONED_COUNT)
        lost_directory = group.save_directory(0)
        group.replace_directory(0, backup)
        run_group(group, "current", CURRENT_COUNT)
        group.replace_directory(0, lost_directory)
    group.start_members()
    if not holds_within(lambda: "leader" in group.get_states(), 15):
        assert "may have different histories" in cluster.read_log("member-0")
        return None
    group.wait_for_all_members()
    print("kept:", [path.name for path in cluster.directory.glob("*/journal-replaced-*")])
    names = sorted({job["name"] for job in cluster.get_json("jobs")})
    return "current" not in names and f"the group has dropped the acknowledged job 'current', and has names={names}"


run_scenario(check_restart)
