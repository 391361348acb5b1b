"""A member's directory on which a single scheduler has written more records replaces those of the other two members.

The member is stopped and its directory is opened by a single scheduler at another address, which accepts 12 jobs.
The other two acknowledge one job. Then all three restart. The control leaves the single scheduler out.
"""

from scenario import IS_CONTROL, Group, holds_within, run_scenario, wait_until

JOB = 'name = "{name}"\n[tasks.task]\ncommand = "true"\n'


def check_restart(cluster):
    group = Group(cluster)
    group.start_members()
    group.wait_for_all_members()
    cluster.submit(JOB.format(name="early"))
    wait_until(lambda: len({row["journal_position"] for row in cluster.get_json("schedulers")}) == 1)
    group.kill_members(2)
    if not IS_CONTROL:
        access_file = cluster.directory / "single-access"
        group.write_access_file(access_file, [cluster.reserve_address()])
        (group.directories[2] / "journal/generation").unlink()
        options = ["--state-directory", group.directories[2], "--access", access_file]
        single = cluster.spawn("single", "scheduler", *options)
        wait_until(lambda: cluster.run("jobs", "--access", access_file, exit_code=None).returncode == 0)
        for _ in range(12):
            cluster.submit(JOB.format(name="abandoned"), "--access", access_file)
        single.terminate()
        single.wait()
    cluster.submit(JOB.format(name="current"))
    group.kill_members(0, 1)
    group.start_members()
    if not holds_within(lambda: "leader" in group.get_states(), 15):
        assert "may have different histories" in cluster.read_log("member-0")
        return None
    group.wait_for_all_members()
    print("kept:", [path.name for path in cluster.directory.glob("*/journal-replaced-*")])
    names = sorted({job["name"] for job in cluster.get_json("jobs")})
    return "current" not in names and f"the group has dropped the acknowledged job 'current', and has names={names}"


run_scenario(check_restart)
