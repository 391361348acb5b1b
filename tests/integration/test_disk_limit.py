"""--disk-limit against tasks that write more than was reserved for them."""

import ctypes
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from harness import make_wait_command, wait_until

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
EPOLL_WAIT_NUMBERS = {"x86_64": "232", "aarch64": "22"}


@pytest.mark.parametrize(
    "command",
    [
        "while :; do head -c 1000000 /dev/zero >> scratch; sleep 0.01; done",
        "dd if=/dev/zero of=scratch bs=1M count=100; sleep 600",
        "fallocate -l 100M scratch; sleep 600",
        'dd if=/dev/zero of="$TMPDIR/scratch" bs=1M count=100; sleep 600',
        "exec 3> scratch; rm scratch; head -c 100000000 /dev/zero >&3; sleep 600",
        "mkdir out/x; head -c 30000000 /dev/zero > out/x/file",  # Its archive does not fit beside it.
    ],
)
def test_task_that_exceeds_limit_fails_with_numbers(start_cluster, command):
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", "50MB"])
    cluster.run("run", cluster.write_job([{"name": "t", "command": command, "outputs": ["x"]}]), exit_code=1)
    [error] = cluster.get_status(1)["errors"]
    assert re.search(r"task t failed: .* more than [\d.]+ MiB for its outputs, .* disk limit is 46\.2 MiB", error)
    wait_until(lambda: not cluster.workers["worker-0"].list_job_entries())


@pytest.mark.parametrize(("limit_mib", "expected_mib"), [(31, 31), (64, 64 - 2), (6144, 6144 - 32 - 192)])
def test_limit_includes_log_and_margin(start_cluster, limit_mib, expected_mib):
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", f"{limit_mib}MiB"])
    assert f"disk_limit={expected_mib << 20}," in cluster.read_log("worker-0")


def wait_for_outcome(cluster, job_id):
    def get_outcome():
        outcome = cluster.get_json("logs", job_id, "t")["last_report"]["exit"]["outcome"]
        return outcome != "unspecified" and outcome

    return wait_until(get_outcome)


# Creates many files and then writes without end. The size of the sparse file `record_path` is what it has written.
FAST_WRITER = """
import itertools, os, sys
record_path, path_pattern = sys.argv[1:]
for index in range(60_000):
    os.mknod(f"small-{index}")
record, file, block = open(record_path, "w"), None, bytes(1_000_000)
for index in itertools.count():
    if file is None or file.name != path_pattern.format(index):
        os.makedirs(os.path.dirname(path_pattern.format(index)), exist_ok=True)
        file = open(path_pattern.format(index), "wb", buffering=0)
    file.write(block)
    record.truncate(max(os.path.getsize(record_path), (index + 1) * len(block)))
"""


@pytest.mark.parametrize("path_pattern", ["./large", "./part-{}", "./{}/a/part"])
def test_limit_holds_in_a_sandbox_with_many_files(start_cluster, tmp_path, path_pattern):
    limit_bytes = 300_000_000
    cluster = start_cluster(worker_count=0)
    # With autogroups, a worker in pytest's session would share one task's CPU weight with all other tests and builds.
    cluster.launchers["worker-0"] = ["setsid"]
    cluster.start_worker("--disk-limit", limit_bytes)
    cluster.submit([{"name": "t", "command": [sys.executable, "-c", FAST_WRITER, f"{tmp_path}/record", path_pattern]}])
    assert wait_for_outcome(cluster, 1) == "disk_full"
    assert limit_bytes / 2 < (tmp_path / "record").stat().st_size <= limit_bytes


def test_endless_writer_is_stopped_and_its_neighbor_is_not(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", "200MB"])
    neighbor = (
        f"echo $HANDOFF_ATTEMPT >> {tmp_path}/attempts; head -c 120000000 /dev/zero > scratch; sleep 3; "
        f"touch {tmp_path}/written; {make_wait_command(tmp_path / 'release')}"
    )
    endless = f"{make_wait_command(tmp_path / 'written')}; while :; do head -c 1000000 /dev/zero >> scratch; done"
    neighbor_job = cluster.submit([{"name": "t", "command": neighbor}])
    endless_job = cluster.submit([{"name": "t", "command": endless}])
    assert wait_for_outcome(cluster, endless_job) == "disk_full"
    cluster.run("cancel", endless_job)
    (tmp_path / "release").touch()
    cluster.run("wait", neighbor_job)
    assert (tmp_path / "attempts").read_text() == "1\n"


def start_worker_on_tmpfs(cluster, size, *arguments):
    directory = cluster.directory / "worker-0"
    directory.mkdir()
    script = f'mount -t tmpfs -o size={size} none {directory}; exec "$@"'
    cluster.launchers["worker-0"] = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script, "sh"]
    return cluster.start_worker(*arguments)


def test_output_that_a_full_disk_cuts_off_in_the_background_is_not_saved(start_cluster, tmp_path, results):
    cluster = start_cluster(worker_count=0)
    filler = start_worker_on_tmpfs(cluster, "20m").directory / "filler"
    fill_once = f"if mkdir {tmp_path}/once; then cat /dev/zero > {filler} || :; fi"
    command = f"({fill_once}; head -c 1MB /dev/zero || :; sleep 1; rm -f {filler}) > out/x &"
    task = {"name": "t", "command": command, "outputs": ["x"], "results": ["x"], "retries": 0}
    cluster.run("run", cluster.write_job([task]), "--results", results)
    assert (results / "t" / "x").stat().st_size == 1_000_000


def test_limit_holds_while_the_worker_is_stopped(start_cluster, tmp_path):
    """The worker has a file system of its own, because space that other tests free would hide the task's writes."""
    limit_megabytes = 100
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--lease", "600s"])
    worker = start_worker_on_tmpfs(cluster, "1g", "--disk-limit", f"{limit_megabytes}MB")
    command = (
        f"echo $$ > {tmp_path}/new; mv {tmp_path}/{{new,leader}}; {make_wait_command(tmp_path / 'stopped')}; "
        f"for _ in {{1..200}}; do head -c 1MB /dev/zero >> scratch; echo >> {tmp_path}/megabytes; sleep 0.005; done"
    )
    cluster.submit([{"name": "t", "command": command}])
    wait_until((tmp_path / "leader").exists)
    stat_path = Path("/proc", (tmp_path / "leader").read_text().strip(), "stat")
    worker.process.send_signal(signal.SIGSTOP)
    try:
        (tmp_path / "stopped").touch()
        wait_until(lambda: stat_path.read_text().split()[2] in "TZ", "the task is frozen or has exited")
        assert limit_megabytes / 4 < (tmp_path / "megabytes").stat().st_size <= limit_megabytes
    finally:
        worker.process.send_signal(signal.SIGCONT)
    assert wait_for_outcome(cluster, 1) == "disk_full"


def read_written_bytes():
    return int(re.search(r"^write_bytes: (\d+)", Path("/proc/self/io").read_text(), re.MULTILINE)[1])


def test_space_that_another_program_frees_does_not_hide_writes_from_a_stopped_worker(start_cluster, tmp_path):
    limit_megabytes = 200
    earlier_bytes = read_written_bytes()
    (tmp_path / "filler").write_bytes(b"x")
    if read_written_bytes() == earlier_bytes:
        pytest.skip("/proc/PID/io does not count writes to the temporary directory, as on tmpfs")
    subprocess.run(["fallocate", "--length", f"{4 * limit_megabytes}MB", tmp_path / "filler"], check=True)
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--lease", "600s"])
    worker = cluster.start_worker("--disk-limit", f"{limit_megabytes}MB")
    (tmp_path / "megabytes").touch()
    command = (
        f"echo $$ > {tmp_path}/new; mv {tmp_path}/{{new,leader}}; {make_wait_command(tmp_path / 'stopped')}; "
        f"for _ in {{1..250}}; do head -c 1MB /dev/zero >> scratch; echo >> {tmp_path}/megabytes; sleep 0.01; done"
    )
    cluster.submit([{"name": "t", "command": command}])
    wait_until((tmp_path / "leader").exists)
    stat_path = Path("/proc", (tmp_path / "leader").read_text().strip(), "stat")
    worker.process.send_signal(signal.SIGSTOP)
    try:
        os.waitpid(worker.process.pid, os.WUNTRACED)
        (tmp_path / "filler").unlink()
        (tmp_path / "stopped").touch()
        wait_until(lambda: stat_path.read_text().split()[2] in "TZ", "the task is frozen or has exited")
        assert (tmp_path / "megabytes").stat().st_size <= limit_megabytes
    finally:
        worker.process.send_signal(signal.SIGCONT)
    assert wait_for_outcome(cluster, 1) == "disk_full"


def stop_thread_if_idle(thread_id):
    """Stops the thread only in epoll_wait, because elsewhere it may hold a lock that the other threads need."""
    ptrace = ctypes.CDLL(None).ptrace
    assert ptrace(PTRACE_SEIZE, thread_id, None, None) == ptrace(PTRACE_INTERRUPT, thread_id, None, None) == 0
    os.waitpid(thread_id, 0)
    if Path(f"/proc/{thread_id}/syscall").read_text().split()[0] == EPOLL_WAIT_NUMBERS[os.uname().machine]:
        return True
    ptrace(PTRACE_DETACH, thread_id, None, None)
    return False


def test_limit_holds_while_the_event_loop_gets_no_cpu_time(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--lease", "600s"])
    main_thread = cluster.start_worker("--disk-limit", "20MB").process.pid
    command = (
        f"echo $$ > {tmp_path}/new; mv {tmp_path}/{{new,leader}}; {make_wait_command(tmp_path / 'stopped')}; "
        f"for size in {{3..30..3}}; do echo $size > {tmp_path}/megabytes; fallocate -l ${{size}}MB f; sleep 0.5; done"
    )
    cluster.submit([{"name": "t", "command": command, "disk": "1MB"}])
    wait_until((tmp_path / "leader").exists)
    leader_path = Path("/proc", (tmp_path / "leader").read_text().strip())
    wait_until(lambda: stop_thread_if_idle(main_thread), "the event loop is stopped")
    try:
        (tmp_path / "stopped").touch()
        wait_until(lambda: not leader_path.exists())
        assert 15 <= int((tmp_path / "megabytes").read_text()) <= 20
    finally:
        ctypes.CDLL(None).ptrace(PTRACE_DETACH, main_thread, None, None)
    assert wait_for_outcome(cluster, 1) == "disk_full"


def test_private_copy_of_an_input_counts_against_the_limit(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit=50MB"])
    tasks = [
        {"name": "p", "command": "head -c 30MB /dev/urandom > out/x", "outputs": ["x"], "disk": "30MB"},
        {"name": "t", "command": f"touch {tmp_path}/started", "inputs": ["p/x"], "copy_inputs": True},
    ]
    assert "disk limit" in cluster.run("run", cluster.write_job(tasks), exit_code=1).stderr
    assert not (tmp_path / "started").exists()


def test_oversized_task_fails_beside_an_uncollected_result(start_cluster, results):
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", "20MB"])
    cluster.run(
        "submit", cluster.write_job([{"name": "t", "command": "echo > out/x", "outputs": ["x"], "results": ["x"]}])
    )
    wait_until(lambda: cluster.get_status(1)["state"] == "collecting")
    command = "while head -c 500K /dev/zero >> x; do sleep 0.02; done"
    cluster.run("run", cluster.write_job([{"name": "large", "command": command}]), "--results", results, exit_code=1)
    assert "does not fit on a worker's disk" in cluster.get_status(2)["errors"][0]
    cluster.run("cancel", 1)


def test_optional_copy_of_an_input_does_not_take_the_space_of_a_hint(start_cluster):
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--protect=none"])
    cluster.start_worker("--disk-limit", "10MB", cpus=1)
    # The wrapper rules out an overlay, so the worker prefers to copy the irreplaceable input.
    job_id = cluster.submit("""
        [tasks.download]
        rerun = "never"
        disk = "1100kB"
        outputs = ["x"]
        command = "head -c 1000000 /dev/zero > out/x"
        [tasks.expand]
        wrapper = ["env"]
        disk = "8600kB"
        inputs = ["download/x"]
        outputs = ["x"]
        command = "head -c 8500000 /dev/zero > out/x; sleep 0.5"
    """)
    cluster.run("wait", job_id)
    assert cluster.get_status(job_id)["attempt_count"] == 2
