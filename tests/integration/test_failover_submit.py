"""A submit after a failover, while a worker is silent."""

from group_harness import Group


def test_new_leader_accepts_a_job_before_its_workers_have_reported(stopped_cluster):
    """The wait for the worker would outlast the test."""
    cluster = stopped_cluster
    group = Group(cluster, "--lease=10m")
    group.start_members()
    leader, *_ = group.wait_for_all_members()
    worker = cluster.start_worker()
    cluster.run("run", "--array", "1", "--", "sleep", "0.2")
    group.kill_members(leader)
    worker.kill()
    group.wait_for_leader(excluded=leader)
    assert cluster.run("submit", "--array", "1", "--", "true").stdout.strip() == "2"
