"""An attempt that a full disk, a signal or a failed writeback has disturbed is discarded, whatever its exit code."""

import fcntl
import mmap
import os
import shutil
import signal
import struct
import subprocess
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

import pytest
from full_disk import fill_file_system
from harness import TIMEOUT_SECONDS, Cluster, make_wait_command, read_tree, wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
LINE_COUNT = 300_000
# Like sqlite3, it exits with code 0 after a failed write.
UNCHECKED_WRITER = f"""perl -e 'open(OUT, ">", "out/x"); print OUT "$_\\n" for 1..{LINE_COUNT}; close(OUT)'"""


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A scheduler without workers."""
    with closing(Cluster(tmp_path / "cluster")) as cluster:
        cluster.start_scheduler("--lease", "5s")
        yield cluster


def format_lines(line_count):
    return "".join(f"{number}\n" for number in range(1, line_count + 1))


def make_task(command, name="t", **keys):
    return {"name": name, "command": command, "outputs": ["x"], "results": ["x"], "retries": 0, **keys}


def collect_results(cluster, job_id):
    cluster.run("collect", job_id, "--results", cluster.directory / "results")
    return read_tree(cluster.directory / "results")


def start_worker_on_image(cluster, mounts, make_file_system, size_bytes, cpus=1):
    """Returns the paths by which the test reaches the worker's file system and the tmpfs that holds its image."""
    backing_directory = mounts.mount_disk(cluster.directory / "backing", size_bytes + (20 << 20))
    image_path, directory = cluster.directory / "backing/image", cluster.directory / "disk"
    directory.mkdir()
    mounts.run("truncate", "--size", size_bytes, image_path)
    mounts.run(*make_file_system, image_path)
    mounts.run("fallocate", "--length", size_bytes, image_path)
    try:
        mounts.run("mount", "--options", "loop", image_path, directory)
    except subprocess.CalledProcessError:
        pytest.skip(f"needs a loop device, and a kernel that mounts the result of {make_file_system[0]}")
    cluster.launchers["disk"] = mounts.launcher
    cluster.start_worker(name="disk", cpus=cpus)
    return backing_directory.with_name("disk"), backing_directory


def test_success_on_a_full_file_system_is_discarded(cluster, mounts, tmp_path):
    disk = mounts.mount_disk(cluster.directory / "full", 100 << 20)
    cluster.launchers["full"] = mounts.launcher
    cluster.start_worker(name="full")
    command = f"touch {tmp_path}/started; {make_wait_command(tmp_path / 'filled')}; {UNCHECKED_WRITER}"
    job_id = cluster.submit([make_task(command)])
    wait_until((tmp_path / "started").exists)
    filler = fill_file_system(disk, free_bytes=1 << 20)
    (tmp_path / "filled").touch()
    wait_until(lambda: (task := cluster.get_tasks(job_id)["t"])["state"] != "running" or task["attempt_count"] > 1)
    filler.unlink()
    assert collect_results(cluster, job_id) == {"t/x": format_lines(LINE_COUNT)}


def test_root_worker_keeps_a_success_in_the_reserved_blocks(cluster, mounts, tmp_path):
    disk, _ = start_worker_on_image(cluster, mounts, ["mkfs.ext4", "-q", "-m", "20"], 64 << 20)
    command = f"touch {tmp_path}/started; {make_wait_command(tmp_path / 'filled')}; {UNCHECKED_WRITER}"
    job_id = cluster.submit([make_task(command)])
    wait_until((tmp_path / "started").exists)
    fill_file_system(disk)
    assert os.statvfs(disk).f_bavail == 0
    (tmp_path / "filled").touch()
    assert collect_results(cluster, job_id) == {"t/x": format_lines(LINE_COUNT)}
    assert cluster.get_status(job_id)["attempt_count"] == 1


def test_report_of_another_full_device_is_an_ordinary_failure(cluster, mounts):
    cluster.kill_scheduler()
    cluster.start_scheduler("--lease", "2s")
    mounts.mount_disk(cluster.directory / "small", 500 << 20)
    cluster.launchers["small"] = mounts.launcher
    cluster.start_worker(name="small")
    producer = {"name": "index", "command": "mkdir out/d; head -c 20M /dev/urandom > out/d/table", "outputs": ["d"]}
    command = "sleep 0.3; cat in/index/d/table > /dev/full"
    job_id = cluster.submit([producer, make_task(command, inputs=["index/d"], disk="1MB")])
    wait_until(lambda: (task := cluster.get_tasks(job_id)["t"])["state"] == "failed" or task["attempt_count"] > 1)
    assert cluster.get_tasks(job_id)["t"]["attempt_count"] == 1
    assert cluster.get_json("logs", job_id, "t")["last_report"]["exit"]["outcome"] == "failed"


def get_supervisor_id(worker):
    children = Path(f"/proc/{worker.process.pid}/task/{worker.process.pid}/children").read_text().split()
    return next(int(child) for child in children if Path(f"/proc/{child}/comm").read_text() == "task-supervisor\n")


def is_signal_pending(process_id, signal_number):
    """The supervisor blocks SIGCONT, so that of its own timer may stay pending."""
    mask = Path(f"/proc/{process_id}/status").read_text().split("ShdPnd:")[1].split()[0]
    return int(mask, 16) >> (signal_number - 1) & 1


def submit_task_that_exits_with_0_on_sigterm(cluster, tmp_path, **keys):
    """Returns the job's id and the process group of the running task."""
    command = (
        f"trap 'exit 0' TERM; echo 1 > out/x; echo $$ > {tmp_path}/new; mv {tmp_path}/new {tmp_path}/group; "
        f"{make_wait_command(tmp_path / 'release')} & wait; echo 2 >> out/x"
    )
    job_id = cluster.submit([make_task(command, background="kill", **keys)])
    wait_until((tmp_path / "group").exists)
    return job_id, int((tmp_path / "group").read_text())


@pytest.mark.parametrize("is_supervisor_stopped", [False, True])
def test_success_after_a_signal_to_all_processes_is_discarded(cluster, tmp_path, is_supervisor_stopped):
    worker = cluster.start_worker()
    job_id, group_id = submit_task_that_exits_with_0_on_sigterm(cluster, tmp_path)
    supervisor_id = get_supervisor_id(worker)
    if is_supervisor_stopped:
        os.kill(supervisor_id, signal.SIGSTOP)
    os.kill(supervisor_id, signal.SIGTERM)
    os.kill(group_id, signal.SIGTERM)
    worker.process.terminate()
    wait_until(lambda: cluster.get_tasks(job_id)["t"]["state"] != "running")
    (tmp_path / "release").touch()
    cluster.start_worker()
    assert collect_results(cluster, job_id) == {"t/x": "1\n2\n"}


def test_success_of_a_wrapped_task_is_discarded_if_its_signal_precedes_that_of_the_supervisor(cluster, tmp_path):
    supervisor_id = get_supervisor_id(cluster.start_worker())
    job_id, command_id = submit_task_that_exits_with_0_on_sigterm(cluster, tmp_path, wrapper=["env"])
    os.killpg(os.getpgid(command_id), signal.SIGTERM)
    wait_until(lambda: not Path(f"/proc/{command_id}").exists())
    os.kill(supervisor_id, signal.SIGTERM)
    (tmp_path / "release").touch()
    assert collect_results(cluster, job_id) == {"t/x": "1\n2\n"}


@pytest.mark.parametrize("receiver", ["worker", "supervisor before the start"])
def test_signal_that_has_not_reached_the_task_discards_nothing(cluster, tmp_path, receiver):
    worker = cluster.start_worker("--drain-timeout", "10m")
    if receiver != "worker":
        supervisor_id = get_supervisor_id(worker)
        os.kill(supervisor_id, signal.SIGTERM)
        wait_until(lambda: not is_signal_pending(supervisor_id, signal.SIGTERM))
    job_id, _ = submit_task_that_exits_with_0_on_sigterm(cluster, tmp_path)
    if receiver == "worker":
        worker.process.terminate()
        cluster.wait_for_workers([worker.name], "draining")
    (tmp_path / "release").touch()
    assert collect_results(cluster, job_id) == {"t/x": "1\n2\n"}
    assert cluster.get_status(job_id)["attempt_count"] == 1


@pytest.mark.parametrize(
    ("command", "expected_attempt_count"),
    [
        ("kill $PPID; exit 1", 1),
        ("kill $PPID; sleep 600", 4),
        ("kill $PPID $(pgrep --parent $PPID task-supervisor); exit 1", 4),
    ],
)
def test_task_that_terminates_its_workers_fails(cluster, command, expected_attempt_count):
    cluster.kill_scheduler()
    cluster.start_scheduler("--max-worker-losses", 2)
    for _ in range(5):
        cluster.start_worker("--drain-timeout", "10m" if "exit" in command else "6s", cpus=1)
    job_id = cluster.submit([make_task(command)])
    cluster.run("wait", job_id, exit_code=1, timeout=TIMEOUT_SECONDS)
    assert cluster.get_status(job_id)["attempt_count"] == expected_attempt_count


def read_from_disk(path):
    """Returns the first byte, or nothing if the writeback that this starts fails. A later sync gets that error too."""
    with open(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file, mmap.mmap(-1, 4 << 20) as buffer:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # Starts the writeback of every page.
        with suppress(OSError):
            file.readinto(buffer)
            return buffer[:1]
    return b""


def fail_writeback(mounts, disk, backing_directory, write_files):
    """Fails the writeback of the files that `write_files` returns, and drops their pages as memory pressure would."""
    # fstrim resolves /proc/PID/root, so it needs the path within the namespace.
    mounts.run("fstrim", Path("/", *disk.parts[4:]))
    # XFS discards asynchronously. The image then has no space for new blocks, and keeps that of the log.
    wait_until(lambda: shutil.disk_usage(backing_directory).free > shutil.disk_usage(disk).free)
    time.sleep(1)
    filler = fill_file_system(backing_directory)
    paths = write_files()
    assert paths
    for path in paths:
        if wait_until(lambda path=path: read_from_disk(path)) != b"\0":
            pytest.skip(f"other programs have made the kernel write {path} before the fault")
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    filler.unlink()


# By name: the line count, the path that the task writes, and its last command.
WRITERS = {
    "small_file": (8000, "out/x", "true"),
    "directory": (LINE_COUNT, "out/x/part", "true"),
    "put": (LINE_COUNT, "data", "handoff put x data; rm data"),
    "symbolic_link": (LINE_COUNT, "data", "ln -s ../data out/x"),
    "temporary_file": (LINE_COUNT, "data", "cat data > out/x"),
    "failure": (LINE_COUNT, "data", "grep -q 1 data; cat data > out/x"),
}


def run_writers_with_failed_writeback(cluster, mounts, tmp_path, writers, inputs=(), min_age_seconds=0):
    disk, backing = start_worker_on_image(cluster, mounts, ["mkfs.xfs", "-qK"], 420 << 20, cpus=len(writers))
    if inputs and "through an overlay" not in cluster.read_log("disk"):
        pytest.skip("the worker cannot mount an overlay, as without CAP_DAC_OVERRIDE")
    tasks = [{"name": "large", "command": "head -c 4M /dev/zero > out/x", "outputs": ["x"]}] if inputs else []
    for name, (line_count, path, last_command) in writers.items():
        command = (
            f"mkdir -p $(dirname {path}); echo $HANDOFF_PUT_DIRECTORY/work/{path} > {tmp_path}/{name}.path; "
            f"{make_wait_command(tmp_path / 'write')}; seq {line_count} > {path}; touch {tmp_path}/{name}.written; "
            f"{make_wait_command(tmp_path / 'finish')}; {last_command}"
        )
        tasks.append(make_task(command, name, inputs=list(inputs)))
    job_id = cluster.submit(tasks)
    wait_until(lambda: len(list(tmp_path.glob("*.path"))) == len(writers))
    finish_time = time.monotonic() + min_age_seconds
    subprocess.run(["sync", "--file-system", disk], check=True)

    def write_files():
        (tmp_path / "write").touch()
        wait_until(lambda: len(list(tmp_path.glob("*.written"))) == len(writers))
        paths = [Path(path.read_text().strip()) for path in tmp_path.glob("*.path")]
        return [disk / path.relative_to(cluster.directory / "disk") for path in paths]

    fail_writeback(mounts, disk, backing, write_files)
    time.sleep(max(0, finish_time - time.monotonic()))
    (tmp_path / "finish").touch()
    results = collect_results(cluster, job_id)
    wrong_paths = [path for path, text in results.items() if text != format_lines(writers[path.split("/")[0]][0])]
    assert (len(results), wrong_paths) == (len(writers), [])


def test_zeros_after_a_failed_writeback_are_not_saved(cluster, mounts, tmp_path):
    run_writers_with_failed_writeback(cluster, mounts, tmp_path, WRITERS)


@pytest.mark.parametrize("has_overlay", [False, True])
def test_failed_writeback_of_a_deleted_file_discards_the_attempt(cluster, mounts, tmp_path, has_overlay):
    writers = {"deleted_file": (LINE_COUNT, "data", "cat data > out/x; rm data")}
    # Without an overlay, the worker syncs its file system only for an attempt that is 30 s old.
    options = {"inputs": ["large/x"]} if has_overlay else {"min_age_seconds": 30}
    run_writers_with_failed_writeback(cluster, mounts, tmp_path, writers, **options)


@pytest.mark.parametrize("keys", [{"copy_inputs": True}, {"wrapper": ["env"]}, {}], ids=["copy", "link", "overlay"])
def test_zeros_after_a_failed_writeback_are_not_read_as_input(cluster, mounts, tmp_path, keys):
    disk, backing = start_worker_on_image(cluster, mounts, ["mkfs.xfs", "-qK"], 420 << 20)
    producer = {"name": "index", "command": f"mkdir out/d; seq {LINE_COUNT} > out/d/lines", "outputs": ["d"]}
    # With hard links, the second reader gets the shared copy.
    first_reader = {"name": "first", "command": "touch out/x", "inputs": ["index/d"], "outputs": ["x"], **keys}
    command = f"touch {tmp_path}/started; {make_wait_command(tmp_path / 'read')}; wc -l < in/index/d/lines > out/x"
    job_id = cluster.submit([producer, first_reader, make_task(command, inputs=["index/d", "first/x"], **keys)])
    wait_until((tmp_path / "started").exists)
    pattern = "sandbox-*/work/in/index/d/lines" if "copy_inputs" in keys else "staged-*/lines"
    fail_writeback(mounts, disk, backing, lambda: list(disk.glob(f"jobs/{job_id}/{pattern}")))
    (tmp_path / "read").touch()
    assert collect_results(cluster, job_id) == {"t/x": f"{LINE_COUNT}\n"}
    # The worker's mapping of a shared copy keeps its pages from this test, but not from memory pressure.
    assert cluster.get_tasks(job_id)["t"]["attempt_count"] == 2


@pytest.mark.parametrize(
    ("command", "expected_size"),
    [('find in -type f -exec truncate --size 1000 {} ";"', 1000), ("echo >> in/large/x", 4_000_001)],
    ids=["non-blocking", "blocking"],
)
def test_write_to_an_input_without_overlay_needs_no_second_attempt(cluster, command, expected_size):
    cluster.start_worker("--disk-limit", "4G")
    producer = {"name": "large", "command": "head -c 4000000 /dev/urandom > out/x", "outputs": ["x"]}
    task = make_task(f"{command}; sleep 1; wc -c < in/large/x > out/x", inputs=["large/x"], wrapper=["env"])
    job_id = cluster.submit([producer, task])
    assert collect_results(cluster, job_id) == {"t/x": f"{expected_size}\n"}
    assert cluster.get_tasks(job_id)["t"]["attempt_count"] == 1


def test_failure_on_a_file_system_that_has_shut_down_uses_no_retry(cluster, mounts, tmp_path):
    disk, _ = start_worker_on_image(cluster, mounts, ["mkfs.ext4", "-q"], 64 << 20)
    command = f"touch {tmp_path}/started; {make_wait_command(tmp_path / 'failed')}; echo a > out/x"
    job_id = cluster.submit([make_task(command)])
    wait_until((tmp_path / "started").exists)
    cluster.start_worker()
    with (disk / "lock").open() as file:
        assert os.fstat(file.fileno()).st_dev != tmp_path.stat().st_dev, "the image is not mounted"
        fcntl.ioctl(file, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    (tmp_path / "failed").touch()
    assert collect_results(cluster, job_id) == {"t/x": "a\n"}
