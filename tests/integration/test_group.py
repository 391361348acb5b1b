"""A group of three schedulers: failover, members that return, and the documented procedures."""

import contextlib
import json
import os
import signal
import socket
import time
import urllib.request
from pathlib import Path

import pytest
from group_harness import MEMBERS, Group
from harness import BINARY, TIMEOUT_SECONDS, make_wait_command, read_tree, run_handoff, wait_until
from test_state_recovery import read_journal_versions, start_single_scheduler


class GatedJob:
    """A saved output, and its consumer, which runs until finish(). Each task logs its starts."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.gate, self.starts = cluster.directory / "gate", cluster.directory / "starts"
        self.id = cluster.submit(f"""
            [tasks.make]
            command = "echo make >> {self.starts}; echo saved > out/data"
            outputs = ["data"]
            [tasks.use]
            command = "echo use >> {self.starts}; {make_wait_command(self.gate)}; cp in/make/data out/copy"
            inputs = ["make/data"]
            outputs = ["copy"]
            results = ["copy"]
        """)
        wait_until(lambda: self.starts.exists() and "use" in self.starts.read_text(), "the consumer starts")

    def finish(self):
        self.gate.touch()
        self.cluster.run("collect", self.id, "--results", self.cluster.directory / "results")
        assert read_tree(self.cluster.directory / "results") == {"use/copy": "saved\n"}
        assert self.starts.read_text() == "make\nuse\n"


def submit_job(cluster):
    return cluster.submit([{"name": "task", "command": "true"}])


def list_job_ids(cluster):
    return [job["id"] for job in cluster.get_json("jobs")]


def assert_no_leader(group, seconds=3):
    """An election takes at most half of `seconds`."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        assert "leader" not in group.get_states()


def list_etcd_processes(group):
    children = (Path(f"/proc/{process.pid}/task").glob("*/children") for process in group.processes.values())
    return [int(word) for paths in children for path in paths for word in path.read_text().split()]


def list_descriptor_targets(process_id):
    """Omits the descriptors that the process closes meanwhile."""
    targets = []
    for link in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.append(os.readlink(link))
    return targets


def test_running_job_survives_the_loss_of_each_leader_and_its_disk(group):
    group.cluster.start_worker()
    job = GatedJob(group.cluster)
    for _ in MEMBERS:
        leader, *_ = group.wait_for_all_members()
        group.kill_members(leader)
        assert group.cluster.get_status(job.id)["state"] == "running"
        assert group.get_states()[leader] == "unreachable"
        group.replace_directory(leader, None)
        group.start_members(leader)
    job.finish()


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_restarted_member_gives_no_majority_to_a_member_that_lags(group, disk):
    cluster = group.cluster
    leader, holder, lagging = group.wait_for_all_members()
    group.kill_members(holder)
    old_copy = group.save_directory(holder)
    group.start_members(holder)
    group.wait_for_all_members()
    group.processes[lagging].send_signal(signal.SIGSTOP)  # It stays a voter, and misses the job.
    job_id = submit_job(cluster)
    group.kill_members(leader, holder)
    group.replace_directory(holder, old_copy if disk == "old" else None)
    group.start_members(holder)
    group.processes[lagging].send_signal(signal.SIGCONT)
    assert_no_leader(group)
    assert group.get_states()[holder] == "catching-up"
    group.start_members(leader)
    group.wait_for_all_members()
    assert list_job_ids(cluster) == [job_id]


def stop_group_during_job(group):
    """Returns a copy of member 0 that predates the job, and the job, which only members 0 and 2 have journaled."""
    group.kill_members()
    old_copy = group.save_directory(0)
    group.start_members()
    group.wait_for_all_members()
    group.kill_members(1)
    job = GatedJob(group.cluster)
    group.kill_members(0, 2)
    return old_copy, job


def test_restart_of_all_members_needs_all_three_and_continues_the_newest_journal(group):
    cluster = group.cluster
    cluster.start_worker()
    old_copy, job = stop_group_during_job(group)
    group.replace_directory(0, old_copy)
    group.start_members(0, 1)
    assert_no_leader(group)
    group.start_members(2)
    group.wait_for_all_members()
    group.kill_members(2)
    job.finish()


def test_member_rejoins_after_its_etcd_has_died(group):
    leader, *_ = group.wait_for_all_members()
    job_id = submit_job(group.cluster)
    process_ids = list_etcd_processes(group)
    assert len(process_ids) == 3
    os.kill(process_ids[leader], signal.SIGKILL)
    wait_until(lambda: "caught up" in group.cluster.read_log(f"member-{leader}"))
    assert list_job_ids(group.cluster) == [job_id]


def test_new_leader_waits_for_no_sync_of_its_journal(stopped_cluster):
    """A sync of over 1.5 s would count as a hung scheduler thread on each leader in turn."""
    group = Group(stopped_cluster)
    for index in MEMBERS:
        # Without -f, only the scheduler's thread is delayed. LeakSanitizer fails under ptrace.
        segment = group.directories[index] / "journal/segment-00000000000000000001"
        options = ["-P", segment, "-e", "inject=fdatasync:delay_exit=5s", "--env=LSAN_OPTIONS=detect_leaks=0"]
        group.cluster.launchers[f"member-{index}"] = ["strace", "-Dqq", "-o", "/dev/null", *options]
    group.start_members()
    group.wait_for_leader()
    job_id = submit_job(group.cluster)
    assert list_job_ids(group.cluster) == [job_id]


def test_commands_outlast_a_slow_election(group):
    leader, *followers = group.wait_for_all_members()
    job_id = submit_job(group.cluster)
    process_ids = list_etcd_processes(group)
    for index in followers:
        os.kill(process_ids[index], signal.SIGSTOP)
    group.kill_members(leader)
    commands = [group.cluster.spawn(name, name, job_id) for name in ("status", "tasks")]
    commands.append(group.cluster.spawn("submit", "submit", "--array", "1", "--", "true"))
    time.sleep(17)  # Two searches for a leader, of 8 s each.
    for index in followers:
        os.kill(process_ids[index], signal.SIGCONT)
    assert [command.wait(TIMEOUT_SECONDS) for command in commands] == [0, 0, 0]


@pytest.mark.parametrize("is_group", [False, True])
def test_command_outlasts_a_stall_of_the_whole_machine(stopped_cluster, is_group):
    cluster = stopped_cluster
    if is_group:
        group = Group(cluster)
        group.start_members()
        group.wait_for_all_members()
    else:
        cluster.start_scheduler()
    schedulers = list(group.processes.values()) if is_group else [cluster.scheduler]
    for process in schedulers:
        process.send_signal(signal.SIGSTOP)
    command = cluster.spawn("jobs", "jobs")

    def has_socket():
        return any("socket:" in target for target in list_descriptor_targets(command.pid))

    wait_until(has_socket, "the command connects")
    command.send_signal(signal.SIGSTOP)
    time.sleep(11)  # A handshake has up to 10 s, and a search for the leader has 8 s.
    for process in (command, *schedulers):
        process.send_signal(signal.SIGCONT)
    assert command.wait(TIMEOUT_SECONDS) == 0, cluster.read_log("jobs")


def test_etcd_opens_no_network_socket_and_ends_with_its_member(group):
    process_ids = list_etcd_processes(group)
    tables = Path(f"/proc/{process_ids[0]}/net")
    unix_sockets = {f"socket:[{line.split()[6]}]" for line in (tables / "unix").read_text().splitlines()[1:]}
    tcp_lines = [line for name in ("tcp", "tcp6") for line in (tables / name).read_text().splitlines()[1:]]
    links = {target for process_id in process_ids for target in list_descriptor_targets(process_id)}
    assert links & unix_sockets and not links & {f"socket:[{line.split()[9]}]" for line in tcp_lines}
    assert (group.directories[0] / "group-etcd").stat().st_mode & 0o777 == 0o700
    group.processes[0].terminate()
    assert group.processes[0].wait() == 0
    group.kill_members()
    wait_until(lambda: not any(os.path.exists(f"/proc/{pid}/exe") for pid in process_ids), "every etcd has exited")


def test_single_scheduler_becomes_a_group_with_its_running_job(stopped_cluster):
    cluster = stopped_cluster
    cluster.start_scheduler()
    cluster.start_worker()
    job = GatedJob(cluster)
    waiter = cluster.spawn("wait", "wait", job.id)
    cluster.kill_scheduler()
    group = Group(cluster)
    group.start_members()
    group.wait_for_all_members()
    group.kill_members(0)
    job.finish()
    assert waiter.wait() == 0


def test_killed_worker_is_reported_to_a_member_that_was_added_after_its_start(stopped_cluster):
    cluster = stopped_cluster
    cluster.start_scheduler()
    worker = cluster.start_worker()
    cluster.kill_scheduler()
    group = Group(cluster, "--lease=10m")
    group.start_members()
    group.wait_for_all_members()
    group.kill_members(0)
    group.wait_for_leader()
    cluster.wait_for_workers([worker.name])
    worker.kill()
    cluster.wait_for_workers([worker.name], "lost")


def test_group_becomes_a_single_scheduler_whose_journal_then_outranks_the_former_members(group):
    cluster = group.cluster
    submit_job(cluster)
    cluster.run("cancel", 1)
    group.kill_members()
    versions = read_journal_versions(group)
    newest = versions.index(max(versions))
    start_single_scheduler(group, newest)
    cluster.start_worker()
    job = GatedJob(cluster)
    group.kill_members(newest)
    group.write_access_file(cluster.access_file, group.addresses)
    group.start_members()
    group.wait_for_all_members()
    job.finish()


def test_replaces_a_machine_and_then_recovers_from_that_one_member(group):
    cluster = group.cluster
    cluster.start_worker()
    job = GatedJob(cluster)
    for lost_members in ([0], [1, 2]):
        group.kill_members(*lost_members)
        for index in lost_members:
            group.replace_directory(index, None)
            group.addresses[index] = cluster.reserve_address()
        group.write_access_file(cluster.access_file, group.addresses)
        group.start_members(*lost_members)
        if len(lost_members) == 2:
            group.confirm_journal(0)
        group.wait_for_all_members()
    job.finish()


def test_group_stops_on_an_outdated_journal_and_continues_from_the_current_one(group):
    cluster = group.cluster
    worker = cluster.start_worker()
    old_copy, job = stop_group_during_job(group)
    current_copy = group.save_directory(2)
    for index in MEMBERS:
        group.replace_directory(index, old_copy if index == 0 else None)
    worker.process.send_signal(signal.SIGSTOP)  # Until every member could lead.
    group.start_members()
    group.confirm_journal(0)
    group.wait_for_all_members()
    worker.process.send_signal(signal.SIGCONT)
    wait_until(lambda: [process.poll() for process in group.processes.values()].count(1) == 2, "two leaders exit")
    assert sum("is an outdated copy" in cluster.read_log(f"member-{index}") for index in MEMBERS) == 2
    group.kill_members()
    for index in MEMBERS:
        group.replace_directory(index, current_copy if index == 2 else None)
    group.start_members()
    group.confirm_journal(2)
    group.wait_for_all_members()
    job.finish()


def test_snapshots_and_graphs_do_not_accumulate(stopped_cluster):
    group = Group(stopped_cluster, "--snapshot-interval=1")
    group.start_members()
    group.wait_for_all_members()
    for _ in range(3):  # A scheduler keeps the graphs of ended jobs up to 250,000 tasks.
        job_id = int(stopped_cluster.run("submit", "--array", "1-130000", "--", "true").stdout)
        stopped_cluster.run("cancel", job_id)
    for directory in group.directories:
        wait_until(lambda path=directory: len(os.listdir(path / "graphs")) == 1, f"{directory} has one graph")
        wait_until(
            lambda path=directory: (
                sorted(name.split("-")[0] for name in os.listdir(path / "journal"))
                == ["generation", "history", "segment", "snapshot", "synced"]
            ),
            f"{directory} has one snapshot and one segment",
        )


def read_etcd_heap_bytes(state_directory):
    """Unlike the resident memory, which Go returns over minutes, this falls with each garbage collection."""
    descriptor = os.open(state_directory / "group-etcd", os.O_PATH)  # The path may be too long for a socket address.
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(f"/proc/self/fd/{descriptor}/client:0")
        os.close(descriptor)
        connection.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        with connection.makefile() as lines:
            return next(float(line.split()[1]) for line in lines if line.startswith("go_memstats_heap_alloc_bytes "))


def test_memory_of_etcd_follows_the_live_log(group):
    if b"<jemalloc>" not in BINARY.read_bytes():
        pytest.skip("with a sanitizer, the same etcd gets the same 200 MB in a minute")
    tasks = [{"name": f"task-{index}", "command": f"true {index} {'x' * 50_000}"} for index in range(500)]
    job_file = group.cluster.write_job(tasks)
    for _ in range(8):
        group.cluster.run("cancel", int(group.cluster.run("submit", job_file).stdout))
    sent_bytes = 8 * job_file.stat().st_size
    for directory in group.directories:
        wait_until(lambda path=directory: read_etcd_heap_bytes(path) < sent_bytes / 2, f"etcd frees {sent_bytes=}")


def test_dashboard_and_metrics_of_each_member_show_the_group(group):
    leader, follower, lost = group.wait_for_all_members()
    submit_job(group.cluster)
    group.kill_members(lost)

    def fetch(index, path):
        url = (group.directories[index] / "dashboard-url").read_text().strip().replace("/?", f"/{path}?")
        with urllib.request.urlopen(url) as response:
            return response.read().decode()

    for index in (leader, follower):
        line = f'handoff_scheduler_state{{address="{group.addresses[lost]}",state="unreachable"}} 1'
        wait_until(lambda index=index, line=line: line in fetch(index, "metrics"))
        assert f'address="{group.addresses[leader]}",state="leader"}} 1' in fetch(index, "metrics")
        assert ("handoff_jobs{" in fetch(index, "metrics")) == (index == leader)
        assert [row["address"] for row in json.loads(fetch(index, "view/0"))["schedulers"]] == group.addresses


def test_member_refuses_the_directory_of_another_cluster_and_keeps_it(group, start_cluster):
    other = start_cluster(worker_count=0)
    other.kill_scheduler()
    journal = {path.name: path.read_bytes() for path in (other.state_directory / "journal").iterdir()}
    submit_job(group.cluster)
    group.kill_members(0)
    options = ["--state-directory", other.state_directory, "--listen", group.addresses[0]]
    assert "cluster_id" in group.cluster.run("scheduler", *options, exit_code=1).stderr
    assert {path.name for path in (other.state_directory / "journal").iterdir()} == journal.keys()
    result = other.run("scheduler", "--state-directory", group.directories[0], exit_code=1)
    assert "belongs to a member of a group" in result.stderr


def test_start_errors_name_their_cause(stopped_cluster, closed_address, tmp_path):
    cluster = stopped_cluster
    group = Group(cluster)
    command = ["scheduler", "--state-directory", tmp_path / "state"]
    for listen in ([], ["--listen", closed_address]):
        assert "--listen must be" in cluster.run(*command, *listen, exit_code=1).stderr
    command += ["--listen", group.addresses[0]]
    result = run_handoff(*command, env={**cluster.environment, "PATH": str(tmp_path)}, exit_code=1)
    assert "apt-get install etcd-server" in result.stderr
    assert "the group has no leader" in cluster.run("jobs", exit_code=1).stderr
    group.start_members(0)
    wait_until(lambda: group.get_states() == ["catching-up", "unreachable", "unreachable"])
    assert "Address already in use" in cluster.run(*command, exit_code=1).stderr
    group.kill_members(0)
    for addresses, message in ((["a:1", "b:1"], "a group of 3"), (["a:1", "b:1", "a:1"], "more than once")):
        options = [f"--scheduler={address}" for address in addresses]
        assert message in run_handoff("access", "create", *options, "--output", tmp_path / "new", exit_code=1).stderr


def start_member_with_etcd_script(group, index, script):
    """Returns the stderr of a member that finds `script` as etcd and exits with 1."""
    program = group.cluster.directory / "bin" / "etcd"
    program.parent.mkdir()
    program.write_text(f"#!/bin/sh\n{script}\n")
    program.chmod(0o755)
    options = ["--state-directory", group.directories[index], "--listen", group.addresses[index]]
    environment = {**group.cluster.environment, "PATH": str(program.parent)}
    return run_handoff("scheduler", *options, env=environment, exit_code=1).stderr


def test_member_refuses_an_etcd_that_lacks_an_argument(stopped_cluster):
    message = "flag provided but not defined: -unsafe-no-fsync"  # As etcd 3.3 prints it.
    stderr = start_member_with_etcd_script(Group(stopped_cluster), 0, f"echo {message} >&2; exit 2")
    assert message in stderr and "needs etcd 3.4.10 or later" in stderr


@pytest.mark.parametrize("is_group_running", [False, True])
def test_member_refuses_an_etcd_of_another_release_than_the_others(stopped_cluster, is_group_running):
    group = Group(stopped_cluster)
    group.start_members(1, 2)
    if is_group_running:
        group.start_members(0)
        group.wait_for_all_members()
        group.kill_members(0)
    stderr = start_member_with_etcd_script(group, 0, "echo etcd Version: 3.99.1")
    assert "this member has etcd 3.99 and member" in stderr
    group.start_members(0)
    group.wait_for_all_members()


def test_local_cluster_grows_to_three_schedulers_and_keeps_its_jobs(tmp_path):
    environment = {**os.environ, "HANDOFF_ACCESS": str(tmp_path / "access")}
    for run_count, (options, member_count) in enumerate((([], 1), (["--schedulers", 3], 3), ([], 3)), start=1):
        run_handoff("cluster", "start", "--workers", 1, "--directory", tmp_path, *options, env=environment)
        try:
            run_handoff("run", "--array", "1-2", "--", "true", env=environment)
            rows = json.loads(run_handoff("schedulers", "--json", env=environment).stdout)
            assert len(rows) == member_count and [row["state"] for row in rows].count("leader") == 1
            assert len(json.loads(run_handoff("jobs", "--json", env=environment).stdout)) == run_count
        finally:
            run_handoff("cluster", "stop", env=environment)
