"""Workers and clients whose secret is rejected take the new one from their access file."""

import pytest
from group_harness import Group
from harness import make_wait_command, wait_until


@pytest.mark.parametrize("is_group", [False, True])
def test_job_continues_after_the_schedulers_restart_with_a_new_secret(stopped_cluster, is_group):
    cluster = stopped_cluster
    group = Group(cluster) if is_group else None
    start_schedulers = group.start_members if group else cluster.start_scheduler
    start_schedulers()
    if group:
        group.wait_for_all_members()
    cluster.start_worker()
    gate = cluster.directory / "gate"
    command = f"{make_wait_command(gate)}; echo done > out/o"
    commands = {"first": "touch out/o", "task": command}
    job_id = cluster.submit(
        [{"name": name, "outputs": ["o"], "results": ["o"], "command": text} for name, text in commands.items()]
    )
    collector = cluster.spawn("collector", "collect", job_id, "--results", cluster.directory / "results")
    wait_until((cluster.directory / "results/first/o").exists, "the collector has connected")

    (group.kill_members if group else cluster.kill_scheduler)()
    options = [f"--scheduler={address}" for address in (group.addresses if group else [cluster.address])]
    cluster.run("access", "create", *options, "--output", cluster.directory / "new-access")
    (cluster.directory / "new-access").rename(cluster.access_file)
    start_schedulers()
    gate.touch()
    assert cluster.wait_for_command(collector) == 0
    assert (cluster.directory / "results/task/o").read_text() == "done\n"
