"""A member whose disk has no room for etcd."""

from group_harness import Group


def test_member_exits_instead_of_rejoining(stopped_cluster):
    cluster = stopped_cluster
    group = Group(cluster)
    group.start_members()
    group.wait_for_all_members()  # A new group needs all three.
    group.kill_members(2)
    directory = group.directories[2]
    script = f'mount -t tmpfs -o size=20m none {directory}; exec "$@"'
    cluster.launchers["member-2"] = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script, "sh"]
    group.start_members(2)
    assert cluster.wait_for_command(group.processes[2]) == 1
    assert "No space left on device" in cluster.read_log("member-2")
    group.kill_members(2)
    group.wait_for_leader()
    assert cluster.submit([{"name": "task", "command": "true"}]) == 1
