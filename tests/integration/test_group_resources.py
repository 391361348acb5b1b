"""Schedulers whose access file blocks or names a group too early, and members whose disks are small."""

import fcntl
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from group_harness import MEMBERS, Group
from harness import TIMEOUT_SECONDS, wait_until

JOB = [{"name": "task", "command": "true"}]


def count_blocked_readers(path):
    """Counts the open(2) calls that wait for this process's lease on `path`. Other locks can disturb one count."""
    rows = [line.split() for line in Path("/proc/locks").read_text().splitlines()]
    numbers = {row[0] for row in rows if any(field.endswith(f":{path.stat().st_ino}") for field in row)}
    return sum(row[0] in numbers and row[1] == "->" for row in rows)


def wait_for_journals(cluster):
    """Waits until all reachable members have synced the same position."""

    def get_positions():
        return {row["journal_position"] for row in cluster.get_json("schedulers") if row["state"] != "unreachable"}

    wait_until(lambda: len(get_positions()) == 1, "the members have the same journal_position")


def test_blocked_access_file_stops_no_member(stopped_cluster):
    cluster = stopped_cluster
    group = Group(cluster)
    path = Path(shutil.copy(cluster.access_file, cluster.directory / "members-access"))
    group.access_files = [path for _ in MEMBERS]
    group.start_members()
    _, follower, _ = group.wait_for_all_members()
    with path.open() as stream:

        def take_lease():
            try:
                return fcntl.fcntl(stream, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0
            except BlockingIOError:  # A member has the file open.
                return False

        fcntl.fcntl(stream, fcntl.F_SETSIG, signal.SIGURG)  # Ignored by default, unlike SIGIO.
        wait_until(take_lease)
        group.kill_members(follower)
        wait_until(lambda: count_blocked_readers(path) >= 2, "both members read the access file")
        assert cluster.submit(JOB) == 1
        wait_until(lambda: count_blocked_readers(path) >= 2, "the lease still blocks both members")


def test_graph_that_does_not_fit_fails_only_its_submit(stopped_cluster):
    cluster = stopped_cluster
    group = Group(cluster)
    for index, directory in enumerate(group.directories):  # etcd takes 128 MB of each.
        directory.mkdir(exist_ok=True)
        script = f'mount -t tmpfs -o size=200m none {directory}; exec "$@"'
        cluster.launchers[f"member-{index}"] = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script, "sh"]
    group.start_members()
    group.wait_for_all_members()
    tasks = [{"name": f"task{index}", "command": f"true # {index} " + "x" * 100_000} for index in range(500)]
    assert "has free_bytes=" in cluster.run("submit", cluster.write_job(tasks), exit_code=None).stderr
    assert cluster.submit(JOB) == 1
    group.wait_for_all_members()


def test_graph_that_does_not_fit_three_times_on_a_shared_file_system_fails_only_its_submit(stopped_cluster):
    cluster = stopped_cluster
    group = Group(cluster)
    disk = cluster.directory / "disk"
    disk.mkdir()
    group.directories = [disk / f"state-{index}" for index in MEMBERS]
    # etcd takes 384 MB. The rest suffices for one member's copies of the graph of 60 MB.
    script = f"mount -t tmpfs -o size=660m none {disk}; echo; exec cat"
    command = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline() == b"\n"
        for index in MEMBERS:
            options = [f"--target={holder.pid}", "--user", "--mount", "--preserve-credentials"]
            cluster.launchers[f"member-{index}"] = ["nsenter", *options]
        group.start_members()
        group.wait_for_all_members()
    assert cluster.submit(JOB) == 1
    tasks = [{"name": f"task{index}", "command": f"true # {index} " + "x" * 100_000} for index in range(600)]
    assert "member_count=" in cluster.run("submit", cluster.write_job(tasks), exit_code=None).stderr
    assert cluster.submit(JOB) == 2
    group.wait_for_all_members()


def test_one_member_with_a_full_disk_refuses_no_submit(stopped_cluster):
    cluster = stopped_cluster
    group = Group(cluster)
    directory = group.directories[2]
    directory.mkdir(exist_ok=True)
    script = f'mount -t tmpfs -o size=200m none {directory}; exec "$@"'
    cluster.launchers["member-2"] = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script, "sh"]
    group.start_members()
    group.wait_for_all_members()
    assert cluster.submit(JOB) == 1
    wait_for_journals(cluster)
    group.wait_for_all_members()
    filler = Path(f"/proc/{group.processes[2].pid}/root{directory}/filler")
    with pytest.raises(OSError, match="No space left"):
        filler.write_bytes(bytes(200 << 20))
    # These records make the member report its free bytes. It exits if one of them needs a new block.
    cluster.run("cancel", "1")
    wait_for_journals(cluster)
    # The leader refuses the graph while the status of a healthy member is late.
    wait_until(lambda: cluster.run("submit", cluster.write_job(JOB), exit_code=None).returncode == 0)
    assert len(cluster.get_json("jobs")) == 2
    group.kill_members(2)


def test_member_returns_from_a_backup_that_was_copied_while_it_ran(group):
    cluster = group.cluster
    _, follower, _ = group.wait_for_all_members()
    assert cluster.submit(JOB) == 1
    wait_for_journals(cluster)  # The first record gives a journal its generation.
    group.kill_members(follower)
    backup = group.save_directory(follower)
    group.start_members(follower)
    group.wait_for_all_members()
    assert cluster.submit(JOB) == 2
    wait_for_journals(cluster)
    group.kill_members(follower)
    shutil.copy(group.directories[follower] / "journal/synced-position", backup / "journal")
    group.replace_directory(follower, backup)
    group.start_members(follower)
    group.wait_for_all_members()
    assert "ends before its synced position" in cluster.read_log(f"member-{follower}")
    assert cluster.submit(JOB) == 3


def test_single_scheduler_is_reachable_with_the_access_file_of_its_future_group(stopped_cluster):
    cluster = stopped_cluster
    scheduler = cluster.spawn_scheduler()
    wait_until(lambda: "is listening" in cluster.read_log("scheduler"))
    group = Group(cluster)
    group.start_members(1, 2)
    worker = cluster.start_worker()
    cluster.run("run", "--array", "1", "--", "true")
    scheduler.kill()
    scheduler.wait()
    group.start_members(0)
    group.wait_for_all_members()
    cluster.run("run", "--array", "1", "--", "true")
    assert [row["name"] for row in cluster.get_json("workers")] == [worker.name]
    assert len(cluster.get_json("jobs")) == 2


def test_member_refuses_a_journal_that_is_a_mount_point(stopped_cluster):
    group = Group(stopped_cluster)
    journal = group.directories[0] / "journal"
    journal.mkdir(parents=True)
    script = f'mount --bind {journal} {journal}; exec "$@"'
    stopped_cluster.launchers["member-0"] = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script, "sh"]
    group.start_members(0)
    assert group.processes[0].wait(TIMEOUT_SECONDS) == 1
    assert f"{journal} is a mount point" in stopped_cluster.read_log("member-0")
    group.kill_members(0)


def test_member_whose_journal_is_a_symbolic_link_rejoins_and_leaves_the_target(group):
    cluster = group.cluster
    _, follower, _ = group.wait_for_all_members()
    group.kill_members(follower)
    journal = group.directories[follower] / "journal"
    target = journal.rename(cluster.directory / "other-disk")
    (target / "lost+found").mkdir()
    journal.symlink_to(target)
    group.start_members(follower)
    group.wait_for_all_members()
    assert (target / "lost+found").is_dir()
    assert not journal.is_symlink()
