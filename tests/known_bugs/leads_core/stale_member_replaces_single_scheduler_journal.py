"""A former member's directory replaces the single scheduler's journal if it has more records.

Promise: A former member's directory must not replace the journal of the single scheduler that followed the group.
The leader has a slow disk (--fsync-delay), so its journal is shorter than its followers' when the group stops. It goes
back to one scheduler as documented, and acknowledges a job. The group is then formed again, and one member starts on
its former directory. --control empties that directory too.
"""

import shutil

from cluster import IS_CONTROL, Cluster, exit_with_verdict, find_free_port, wait_until

with Cluster() as cluster:
    addresses = [f"127.0.0.1:{find_free_port()}" for _ in range(3)]
    members = {}

    def write_access_file(selected_addresses):
        cluster.run_command(
            "access",
            "create",
            *(f"--scheduler={address}" for address in selected_addresses),
            "--secret-from",
            "access",
            "--output",
            "access",
        )

    def start_member(index, *options):
        members[index] = cluster.start_process(
            f"member{index}",
            "scheduler",
            "--state-directory",
            f"state{index}",
            "--listen",
            addresses[index],
            "--http",
            "off",
            *options,
        )

    def stop_members(indexes):
        for index in indexes:
            members[index].terminate()
        for index in indexes:
            members[index].wait()

    def get_states():
        return [row["state"] for row in cluster.query_json("schedulers") or []]

    def wait_for_group():
        wait_until(lambda: sorted(get_states()) == ["follower", "follower", "leader"], 40, "a complete group")
        return get_states().index("leader")

    def submit_job(name):
        result = cluster.run_command(
            "submit", cluster.write_file("job.toml", f'name = "{name}"\n[tasks.a]\ncommand = "true"\n')
        )
        assert result.returncode == 0, result.stderr

    def list_job_names():
        return sorted(job["name"] for job in cluster.query_json("jobs"))

    write_access_file(addresses)
    for index in range(3):
        start_member(index)
    slow_member = (wait_for_group() + 1) % 3
    stop_members([slow_member])
    start_member(slow_member, "--fsync-delay", "900ms")
    for _ in range(20):
        if (leader := wait_for_group()) == slow_member:
            break
        stop_members([leader])
        wait_until(lambda: "leader" in get_states(), 20, "a leader")
        start_member(leader)
    assert leader == slow_member, f"member index={slow_member} did not become the leader"
    for index in range(8):
        submit_job(f"group{index}")
    stop_members(range(3))

    write_access_file([addresses[leader]])
    (cluster.directory / f"state{leader}" / "journal" / "generation").unlink()
    start_member(leader)
    submit_job("single")
    print("the single scheduler has", list_job_names())

    write_access_file(addresses)
    followers = [index for index in range(3) if index != leader]
    for index in followers if IS_CONTROL else followers[:1]:
        shutil.rmtree(cluster.directory / f"state{index}")
    stop_members([leader])
    for index in range(3):
        start_member(index)
    wait_for_group()
    job_names = list_job_names()
    print("the new group has", job_names)
    print([line for line in cluster.read_log(f"member{leader}").splitlines() if "compared" in line][-1])
    stop_members(range(3))

exit_with_verdict(
    "single" not in job_names,
    "the stale directory replaced the single scheduler's journal without an error",
    "the group continues the single scheduler's journal",
)
