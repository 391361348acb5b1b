"""--disk-limit against tasks that write more than was reserved for them."""

import os
import sys

import pytest
from harness import make_wait_command, read_tree, wait_until

LIMIT_BYTES = 20_000_000


def make_python_command(statement):
    opening = "import os; target = os.open('scratch', os.O_WRONLY); source = os.open('$source', os.O_RDONLY)"
    return f'"{sys.executable}" -c "{opening}\n{statement}"'


@pytest.fixture
def start_limited_cluster(start_cluster):
    def start(enforcement="auto", limit=LIMIT_BYTES):
        arguments = ["--disk-limit", limit, "--disk-enforcement", enforcement]
        cluster = start_cluster(worker_count=1, worker_arguments=arguments)
        if "cannot intercept writes" in cluster.read_log("worker-0"):
            pytest.skip("this kernel or container has no seccomp user notification")
        return cluster

    return start


@pytest.mark.parametrize(
    "command",
    [
        "dd if=/dev/zero of=scratch bs=1M count=100",
        "dd if=/dev/zero of=scratch bs=4k count=25600",
        "dd if=/dev/zero of=scratch bs=100M count=1",
        "for _ in 1 2 3 4; do timeout 600 dd if=/dev/zero bs=3M count=30 >> scratch & done; wait",
        "truncate -s 100M scratch; dd if=/dev/zero of=scratch bs=100M count=1 conv=notrunc",
        "fallocate -l 100M scratch",
        "cp --sparse=never --reflink=never $source scratch",
        make_python_command("os.writev(target, [bytes(10**7)] * 10)"),
        make_python_command("os.pwrite(target, bytes(10**8), 1000)"),
        make_python_command("os.sendfile(target, source, 0, 10**9)"),
        make_python_command("os.copy_file_range(source, target, 10**9)"),
        make_python_command(
            "reader, writer = os.pipe()\nwhile os.write(writer, bytes(60000)): os.splice(reader, target, 10**9)"
        ),
    ],
)
def test_no_write_exceeds_small_limit(start_limited_cluster, tmp_path, command):
    with (tmp_path / "source").open("w") as source:
        source.truncate(5 * LIMIT_BYTES)
    cluster = start_limited_cluster()
    # This process keeps the file open, so that its final size can be read after its removal.
    preamble = f"source={tmp_path}/source; touch scratch; {make_wait_command(tmp_path / 'opened')}"
    job_id = cluster.submit([{"name": "t", "command": f"{preamble}; {command}"}])
    [path] = wait_until(lambda: list(cluster.workers["worker-0"].directory.glob("jobs/*/*/work/scratch")))
    with path.open() as file:
        (tmp_path / "opened").touch()
        wait_until(lambda: "disk_limit" in str(cluster.get_json("events", job_id)), "the attempt is killed")
        status = os.fstat(file.fileno())
    assert min(status.st_size, 512 * status.st_blocks) <= LIMIT_BYTES


@pytest.mark.parametrize(
    "command",
    [
        "dd if=/dev/zero of=scratch bs=19000000 count=1",
        "for _ in 1 2 3; do dd if=/dev/zero of=scratch bs=19000000 count=1 conv=notrunc; done",
        "for _ in 1 2 3; do head -c 19000000 /dev/zero > scratch; done",
        "head -c 9000000 /dev/zero > scratch; cp scratch copy",
        "head -c 50000000 /dev/zero | cat > $outside",
        "truncate -s 1G scratch; echo end >> scratch",
    ],
)
def test_task_that_fits_runs_once(start_limited_cluster, tmp_path, results, command):
    cluster = start_limited_cluster()
    command = f"outside={tmp_path}/outside; {command}; echo done > out/x"
    task = {"name": "t", "command": command, "outputs": ["x"], "results": ["x"]}
    cluster.run("run", cluster.write_job([task]), "--results", results)
    assert read_tree(results) == {"t/x": "done\n"}
    assert cluster.get_status(1)["attempt_count"] == 1


def test_puts_count_towards_limit(start_limited_cluster, tmp_path):
    cluster = start_limited_cluster()
    command = f"for name in a b c; do head -c 8000000 /dev/zero | handoff put $name -; touch {tmp_path}/$name; done"
    cluster.run("run", cluster.write_job([{"name": "t", "command": command, "outputs": list("abc")}]), exit_code=1)
    assert [(tmp_path / name).exists() for name in "abc"] == [True, True, False]


@pytest.mark.parametrize(
    "command",
    [
        "while :; do head -c 1000000 /dev/zero >> scratch; sleep 0.01; done",
        "fallocate -l 100M scratch; sleep 600",
        "mkdir out/x; head -c 12000000 /dev/zero > out/x/file",  # Its archive does not fit beside it.
    ],
)
def test_sampled_task_that_exceeds_limit_fails_with_numbers(start_limited_cluster, command):
    cluster = start_limited_cluster("sample")
    cluster.run("run", cluster.write_job([{"name": "t", "command": command, "outputs": ["x"]}]), exit_code=1)
    assert "disk" in str(cluster.get_status(1)["errors"])
    wait_until(lambda: not cluster.workers["worker-0"].list_job_entries())


@pytest.mark.parametrize(("enforcement", "expected_mib"), [("auto", 2048 - 32 - 128), ("intercept", 2048 - 32)])
def test_large_limit_leaves_room_for_log_and_sampling(start_limited_cluster, enforcement, expected_mib):
    cluster = start_limited_cluster(enforcement, "2GiB")
    assert f"disk_limit={expected_mib << 20}," in cluster.read_log("worker-0")
