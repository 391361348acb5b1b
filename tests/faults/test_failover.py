"""A group of three schedulers whose leader is paused or cut off."""

import signal
import subprocess
import time

import pytest
from chaos import Chaos, parse_arguments
from check_history import check_history
from group_cluster import GroupCluster
from harness import BINARY, make_wait_command, wait_until


@pytest.fixture
def group_cluster(tmp_path):
    cluster = GroupCluster(tmp_path / "cluster")
    yield cluster
    cluster.close()


def start_ticking_task(cluster, gate):
    """Submits a task that appends a line to the returned file for as long as it runs."""
    ticks = cluster.directory / "ticks"
    command = f"(while echo $HANDOFF_ATTEMPT >> {ticks}; do sleep 0.02; done) & {make_wait_command(gate)}"
    job_id = cluster.submit([{"name": "tick", "command": command, "background": "kill"}])
    wait_until(ticks.exists, "the task starts")
    return job_id, ticks


def start_group_with_ticking_task(cluster, gate):
    cluster.start_scheduler("--lease=10m")  # So neither a lapse nor a timeout can be what moves the worker.
    cluster.start_stall_watchdog(*cluster.group.processes.values())  # Its SIGCONT could end an injected hang.
    cluster.add_worker("worker")
    return start_ticking_task(cluster, gate)


@pytest.mark.parametrize("kind", ["hang", "both", "inbound", "outbound", "members"])
def test_worker_and_client_leave_a_silent_leader_before_the_lease_lapses(group_cluster, gate, kind):
    cluster = group_cluster
    job_id, ticks = start_group_with_ticking_task(cluster, gate)
    waiter = cluster.spawn("wait", "wait", job_id)
    leader, *_ = cluster.group.wait_for_all_members()
    with cluster.break_member(kind, leader):
        cluster.group.wait_for_leader(excluded=leader)
        gate.touch()
        assert waiter.wait(60) == 0
    cluster.group.wait_for_all_members()
    assert cluster.get_status(job_id)["attempt_count"] == 1
    assert set(ticks.read_text().split()) == {"1"}


@pytest.mark.parametrize("direction", ["to_server", "to_client"])
def test_leader_that_reaches_no_worker_transfers_the_leadership(group_cluster, gate, direction):
    cluster = group_cluster
    job_id, ticks = start_group_with_ticking_task(cluster, gate)
    leader, *_ = cluster.group.wait_for_all_members()
    getattr(cluster.public_links[leader], direction).is_held = True
    gate.touch()
    cluster.group.wait_for_leader(excluded=leader)
    cluster.run("wait", job_id)
    assert set(ticks.read_text().split()) == {"1"}


def test_former_leader_releases_the_memory_of_its_scheduler(group_cluster):
    if b"<jemalloc>" not in BINARY.read_bytes():
        pytest.skip("a sanitizer's allocator retains freed memory")
    cluster = group_cluster
    cluster.start_scheduler()
    for _ in range(20):
        cluster.submit([{"name": f"task-{index}", "command": "true"} for index in range(10_000)])
    leader, *_ = cluster.group.wait_for_all_members()
    cluster.run("jobs")  # A new leader answers only after it has restored the jobs.

    def get_resident_bytes():
        return cluster.measure_schedulers()[f"member-{leader}"]["resident_bytes"]

    max_bytes = 0.85 * get_resident_bytes()  # A follower keeps the graphs, which take about two thirds.
    with cluster.partition_member(leader):
        cluster.group.wait_for_leader(excluded=leader)
    cluster.group.wait_for_all_members()
    wait_until(lambda: get_resident_bytes() < max_bytes, f"the former leader's memory is below {max_bytes=}")


def test_cut_off_leader_extends_no_lease_and_answers_no_client(group_cluster, gate):
    cluster = group_cluster
    cluster.start_scheduler("--lease=1s")
    leader, *_ = cluster.group.wait_for_all_members()
    pinned_access = cluster.pin_to_member(leader)
    cluster.start_worker("--access", pinned_access, name="pinned")
    job_id, ticks = start_ticking_task(cluster, gate)
    cluster.start_worker(name="free")
    with cluster.partition_member(leader, "members"):
        stale_clients = [
            cluster.spawn("stale", *command, "--access", pinned_access) for command in (["jobs"], ["cancel", job_id])
        ]
        wait_until(lambda: ticks.read_text().split().count("2") > 20, "the new leader runs the task elsewhere")
        assert [client.wait(60) for client in stale_clients] == [1, 1]
    attempts = ticks.read_text().split()
    assert attempts == sorted(attempts), "the attempts overlap"
    gate.touch()
    cluster.run("wait", job_id)


def test_submit_whose_reply_is_lost_with_the_leader_makes_one_job(group_cluster):
    cluster = group_cluster
    cluster.start_scheduler()
    leader, *_ = cluster.group.wait_for_all_members()
    job_file = cluster.write_job([{"name": f"task-{index}", "command": f"echo {index}"} for index in range(20_000)])
    link = cluster.public_links[leader]
    received_bytes = link.to_server.byte_count
    link.to_server.bytes_per_second = 500_000
    submitter = cluster.spawn("submit", "submit", job_file)
    wait_until(lambda: link.to_server.byte_count > received_bytes + 10_000, "the graph is on its way")
    link.to_client.is_held = True
    direct_access = cluster.pin_to_member(leader)
    wait_until(lambda: cluster.get_json("jobs", "--access", direct_access), "the job is committed")
    with pytest.raises(subprocess.TimeoutExpired):
        submitter.wait(0)
    cluster.group.kill_members(leader)
    assert submitter.wait(60) == 0
    assert [job["id"] for job in cluster.get_json("jobs")] == [1]


def test_leader_with_failing_disk_exits_and_another_takes_over(group_cluster, inject_errors):
    cluster = group_cluster
    cluster.environment["LSAN_OPTIONS"] = "detect_leaks=0"  # LeakSanitizer fails under ptrace.
    cluster.start_scheduler()
    cluster.add_worker("worker")
    leader, *_ = cluster.group.wait_for_all_members()
    inject_errors(cluster.group.processes[leader].pid, "fsync,fdatasync")
    cluster.run("run", "--array", "1-20", "--", "true")
    assert cluster.group.processes[leader].wait(60) == 1
    assert "cannot write the journal" in cluster.read_log(f"member-{leader}")


def test_nothing_is_acknowledged_until_a_second_member_has_synced(group_cluster, inject_errors):
    cluster = group_cluster
    cluster.start_scheduler()
    _, *followers = cluster.group.wait_for_all_members()
    tracers = [
        inject_errors(cluster.group.processes[index].pid, "fdatasync", "delay_enter=600s") for index in followers
    ]
    submitter = cluster.spawn("submit", "submit", cluster.write_job([{"name": "task", "command": "true"}]))
    with pytest.raises(subprocess.TimeoutExpired):
        submitter.wait(3)
    tracers[0].kill()
    assert submitter.wait(60) == 0
    tracers[1].kill()


def submit_task(cluster):
    """Fails unless a leader answers well before a member with a hung disk exits, which is after 60 s."""
    submitter = cluster.spawn("submit", "submit", cluster.write_job([{"name": "task", "command": "true"}]))
    assert submitter.wait(30) == 0


def test_paused_follower_and_leader_continue_after_the_third_member_has_crashed(group_cluster):
    cluster = group_cluster
    cluster.start_scheduler()
    _, paused, crashed = cluster.group.wait_for_all_members()
    with cluster.break_member("hang", paused):
        time.sleep(1)  # The paused member's sockets buffer the statuses of both others.
        cluster.group.kill_members(crashed)
        time.sleep(11)  # Longer than a member stays in a generation without a leader.
    cluster.group.wait_for_leader()
    submit_task(cluster)


def test_elected_member_with_hung_disk_transfers_the_leadership(group_cluster, inject_errors):
    cluster = group_cluster
    cluster.start_scheduler()
    leader, hung, lagging = cluster.group.wait_for_all_members()
    tracer = inject_errors(cluster.group.processes[hung].pid, "fsync,fdatasync", "delay_enter=600s")
    submit_task(cluster)
    with cluster.partition_member(lagging, "members"):  # With a shorter log, it cannot win the election.
        wait_until(lambda: cluster.group.get_states()[lagging] == "catching-up", "the member misses entries")
        cluster.group.processes[leader].send_signal(signal.SIGSTOP)
        for link in (cluster.member_links[leader, lagging], cluster.member_links[lagging, leader]):
            link.cut_connections()
    wait_until(lambda: "disk hangs" in cluster.read_log(f"member-{hung}"), "the elected member transfers")
    cluster.group.processes[leader].send_signal(signal.SIGCONT)
    submit_task(cluster)
    assert cluster.group.get_states()[hung] == "catching-up"
    tracer.kill()


def test_leader_with_hung_scheduler_thread_transfers_the_leadership(group_cluster, inject_errors, gate):
    cluster = group_cluster
    job_id, ticks = start_group_with_ticking_task(cluster, gate)
    leader, *_ = cluster.group.wait_for_all_members()
    process_id = cluster.group.processes[leader].pid
    tracer = inject_errors(process_id, "/epoll_p?wait", "delay_enter=600s", is_main_thread_only=True)
    cluster.group.wait_for_leader(excluded=leader)
    gate.touch()
    cluster.run("wait", job_id)
    assert set(ticks.read_text().split()) == {"1"}
    assert cluster.group.get_states()[leader] == "catching-up"
    tracer.kill()
    cluster.group.wait_for_all_members()


def test_member_that_is_cut_off_from_both_others_is_no_follower(group_cluster):
    cluster = group_cluster
    cluster.start_scheduler()
    _, cut_off, _ = cluster.group.wait_for_all_members()
    with cluster.partition_member(cut_off, "members"):
        wait_until(lambda: cluster.group.get_states()[cut_off] == "catching-up", "the member reports catching-up")
    cluster.group.wait_for_all_members()


def test_member_catches_up_on_a_file_system_without_rename_flags(group_cluster, inject_errors):
    group = group_cluster.group
    group_cluster.start_scheduler()
    submit_task(group_cluster)
    group.kill_members()
    group.replace_directory(2, None)
    group.start_members(2)
    wait_until(lambda: group.get_states()[2] == "catching-up", "the member answers")
    inject_errors(group.processes[2].pid, "renameat2", "error=EINVAL")
    group.start_members(0, 1)
    group.wait_for_all_members()


def test_random_faults_of_members_and_workers_break_no_promise(group_cluster):
    arguments = ["--seed=6", "--duration=25", "--job-count=2", "--schedulers=3", "--scheduler-gap-factor=0.5"]
    history = Chaos(group_cluster, parse_arguments([str(group_cluster.directory), *arguments])).run()
    assert not (violations := check_history(history)), "\n".join(map(str, violations))
    assert history.faults and history.answers
    assert any(job.outcome["state"] == "finished" for job in history.jobs.values())


def test_leader_that_cannot_open_connections_is_replaced(group_cluster):
    cluster = group_cluster
    cluster.start_scheduler()
    leader, *followers = cluster.group.wait_for_all_members()
    for follower in followers:
        cluster.member_links[leader, follower].is_refusing = True
        cluster.member_links[leader, follower].cut_connections()
    cluster.group.wait_for_leader(excluded=leader)
    assert cluster.submit([{"name": "task", "command": "true"}]) == 1
