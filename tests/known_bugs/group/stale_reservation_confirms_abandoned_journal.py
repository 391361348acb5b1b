"""A number that a member reserved in an abandoned history counts as its vote for that history.

After two recoveries, a member of the abandoned history returns and fetches the current journal, but keeps its higher
`group-generation`. Then all three restart: that member, one on an abandoned directory, and one on an empty disk.
In the control the returning member had an empty directory, and the members refuse to choose.
"""

from scenario import IS_CONTROL, Group, holds_within, run_scenario, wait_until

JOB = 'name = "{name}"\n[tasks.task]\ncommand = "true"\n'


def start_members(group, *indexes, job_name=None):
    group.start_members(*indexes)
    group.wait_for_all_members()
    if job_name:
        group.cluster.submit(JOB.format(name=job_name))
    wait_until(lambda: len({row["journal_position"] for row in group.cluster.get_json("schedulers")}) == 1)


def check_restart(cluster):
    group = Group(cluster)
    start_members(group, job_name="early")
    group.kill_members()
    lost_directory = group.save_directory(0)
    for index in (0, 1):
        group.replace_directory(index, None)
    for _ in range(2):
        start_members(group, job_name="abandoned")
        group.kill_members()
    abandoned_directories = {index: group.save_directory(index) for index in (1, 2)}
    for index in range(3):
        group.replace_directory(index, lost_directory if index == 0 else None)
    start_members(group, job_name="current")
    group.kill_members(1)
    group.replace_directory(1, None if IS_CONTROL else abandoned_directories[1])
    start_members(group, 1)
    group.kill_members()
    group.replace_directory(0, None)
    group.replace_directory(2, abandoned_directories[2])
    group.start_members()
    if not holds_within(lambda: "leader" in group.get_states(), 12):
        assert "may have different histories" in cluster.read_log("member-0")
        return None
    group.wait_for_all_members()
    print("kept:", [path.name for path in cluster.directory.glob("*/journal-replaced-*")])
    names = sorted({job["name"] for job in cluster.get_json("jobs")})
    return "current" not in names and f"the group has dropped the acknowledged job 'current', and has names={names}"


run_scenario(check_restart)
