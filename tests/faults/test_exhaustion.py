"""A lack of descriptors, threads or disk space never counts as a fact about a replica, an output or a process."""

import os
import resource
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import pytest
from full_disk import fill_file_system
from harness import Cluster, make_wait_command, read_tree, wait_until

# The time for which a test keeps a shortage, in which an earlier release drew its wrong conclusion.
SHORTAGE_SECONDS = 1.5


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A scheduler without workers."""
    with closing(Cluster(tmp_path / "cluster")) as cluster:
        cluster.start_scheduler()
        yield cluster


@contextmanager
def exhaust_descriptors(worker):
    limits = resource.prlimit(worker.process.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(worker.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    yield
    time.sleep(SHORTAGE_SECONDS)
    resource.prlimit(worker.process.pid, resource.RLIMIT_NOFILE, limits)


def collect_results(cluster, job_id, exit_code=0):
    cluster.run("collect", job_id, "--results", cluster.directory / "results", exit_code=exit_code)
    return read_tree(cluster.directory / "results")


def is_running(process_id):
    with suppress(OSError):
        return Path(f"/proc/{process_id}/stat").read_text().rsplit(") ", 1)[1][0] not in "ZX"
    return False


def count_connections(worker):
    """Counts the established TCP connections, including the one to the scheduler."""
    directory = Path(f"/proc/{worker.process.pid}")
    rows = [line.split() for line in (directory / "net/tcp").read_text().splitlines()[1:]]
    targets = {f"socket:[{row[9]}]" for row in rows if row[3] == "01"}
    connection_count = 0
    for path in (directory / "fd").iterdir():
        with suppress(FileNotFoundError):
            connection_count += os.readlink(path) in targets
    return connection_count


def test_promotion_without_descriptors_keeps_the_last_copy(cluster, tmp_path, gate):
    holders = [cluster.start_worker(cpus=1) for _ in range(2)]
    job_id = cluster.submit(f"""
[tasks.acquire]
rerun = "never"
outputs = ["raw"]
command = "head -c 1000000 /dev/urandom > out/raw"
[tasks.first]
inputs = ["acquire/raw"]
outputs = ["size"]
resources = {{ gpu = 1 }}
command = "wc -c < in/acquire/raw > out/size; touch {tmp_path}/started; {make_wait_command(gate)}"
[tasks.second]
inputs = ["acquire/raw", "first/size"]
outputs = ["size"]
results = ["size"]
command = "wc -c < in/acquire/raw > out/size"
""")
    wait_until(lambda: all(list(worker.directory.glob("jobs/*/*.1000000.*")) for worker in holders))
    reader = cluster.start_worker("--resource", "gpu=1", cpus=1)
    wait_until((tmp_path / "started").exists)
    with exhaust_descriptors(reader):
        for worker in holders:
            worker.kill()
        cluster.wait_for_workers([worker.name for worker in holders], "lost")
    wait_until(lambda: list(reader.directory.glob("jobs/*/*.synced")), "the cache copy is promoted", timeout=30)
    gate.touch()
    assert collect_results(cluster, job_id) == {"second/size": "1000000\n"}


def test_attempt_that_ends_without_descriptors_is_saved(cluster, tmp_path, gate):
    worker = cluster.start_worker()
    command = f"touch {tmp_path}/started; {make_wait_command(gate)}; echo data > out/x; touch {tmp_path}/ended"
    job_id = cluster.submit([{"name": "t", "command": command, "outputs": ["x"], "results": ["x"]}])
    wait_until((tmp_path / "started").exists)
    with exhaust_descriptors(worker):
        gate.touch()
        wait_until((tmp_path / "ended").exists)
    assert collect_results(cluster, job_id) == {"t/x": "data\n"}
    assert cluster.get_status(job_id)["attempt_count"] == 1


def test_undeclared_output_is_found_after_a_lack_of_descriptors(cluster, tmp_path, gate):
    worker = cluster.start_worker()
    job_id = cluster.submit(f"""
axes.chunk = 2
[tasks.split]
outputs = ["{{chunk}}.fq"]
results = "*"
command = "touch out/0.fq out/1.fq out/2.fq {tmp_path}/started; {make_wait_command(gate)}; touch {tmp_path}/ended"
""")
    wait_until((tmp_path / "started").exists)
    with exhaust_descriptors(worker):
        gate.touch()
        wait_until((tmp_path / "ended").exists)
    assert collect_results(cluster, job_id, exit_code=1) == {}
    status = cluster.get_status(job_id)
    assert "out/2.fq" in status["errors"][0] and status["attempt_count"] == 1


def test_crash_of_a_writer_is_seen_after_a_lack_of_descriptors(cluster, tmp_path, gate):
    worker = cluster.start_worker()
    command = (
        f"(echo first; touch {tmp_path}/started; {make_wait_command(tmp_path / 'crash')}; "
        "kill -SEGV $BASHPID) > out/x &\n"
        f"{make_wait_command(gate)}; touch {tmp_path}/ended"
    )
    job_id = cluster.submit([{"name": "t", "command": command, "outputs": ["x"], "results": ["x"], "retries": 0}])
    wait_until((tmp_path / "started").exists)
    with exhaust_descriptors(worker):
        gate.touch()
        wait_until((tmp_path / "ended").exists)
    (tmp_path / "crash").touch()
    assert collect_results(cluster, job_id, exit_code=1) == {}


@pytest.mark.parametrize("descriptor_limit", [128, 129])  # The supervisor takes its descriptors in pairs.
def test_supervisor_kills_more_process_groups_than_it_has_descriptors(cluster, tmp_path, descriptor_limit):
    cluster.launchers["limited"] = ["prlimit", f"--nofile={descriptor_limit}"]
    worker = cluster.start_worker(name="limited", cpus=1)
    start_groups = f"for index in $(seq 80); do timeout 300 sleep 300 & echo $! >> {tmp_path}/ids; done"
    cluster.submit([{"name": "t", "command": f"{start_groups}; touch {tmp_path}/started; wait"}])
    wait_until((tmp_path / "started").exists)
    process_ids = [int(line) for line in (tmp_path / "ids").read_text().split()]
    try:
        time.sleep(SHORTAGE_SECONDS)
        worker.kill()
        wait_until(lambda: not any(map(is_running, process_ids)), "every process is killed", timeout=20)
    finally:
        for process_id in filter(is_running, process_ids):
            os.killpg(process_id, signal.SIGKILL)


def test_connections_to_many_peers_stay_within_the_descriptor_limit(cluster):
    indexes = range(24)
    cluster.launchers["limited"] = ["prlimit", "--nofile=80"]
    for index in indexes:
        cluster.start_worker("--resource", f"peer{index}=1", cpus=1, wait=False)
    worker = cluster.start_worker("--resource", "center=1", name="limited", cpus=1)
    cluster.wait_for_workers(cluster.workers)

    def make_task(name, resource_name, inputs, command):
        return {"name": name, "resources": {resource_name: 1}, "inputs": inputs, "outputs": ["x"], "command": command}

    tasks = [make_task(f"part{index}", f"peer{index}", [], "echo line > out/x") for index in indexes]
    tasks += [make_task("merge", "center", [f"part{index}/x" for index in indexes], "cat in/*/x > out/x")]
    tasks += [make_task(f"count{index}", f"peer{index}", ["merge/x"], "wc -l < in/*/x > out/x") for index in indexes]
    total = make_task("total", "center", [f"count{index}/x" for index in indexes], "cat in/*/x > out/x")
    job_id = cluster.submit([*tasks, {**total, "results": ["x"]}])
    assert collect_results(cluster, job_id) == {"total/x": f"{len(indexes)}\n" * len(indexes)}
    assert cluster.get_status(job_id)["attempt_count"] == len(tasks) + 1
    # Each direction has an eighth of the limit. Without a budget, an idle connection stays for 120 s.
    wait_until(lambda: count_connections(worker) <= 1 + 2 * 80 // 8, "the idle connections are closed", timeout=20)


def test_worker_survives_a_failure_to_start_a_thread(cluster, tmp_path, gate, inject_errors):
    worker = cluster.start_worker()
    names = [str(index) for index in range(32)]
    write_outputs = f"for name in {' '.join(names)}; do yes | head -n 50000 > out/$name || true; done"
    command = f"{write_outputs}; touch {tmp_path}/started; {make_wait_command(gate)}"
    job_id = cluster.submit([{"name": "t", "command": command, "outputs": names, "results": names}])
    wait_until((tmp_path / "started").exists)
    inject_errors(worker.process.pid, "clone,clone3", "error=EAGAIN")
    gate.touch()
    wait_until(lambda: worker.process.poll() is not None or cluster.get_status(job_id)["state"] != "running")
    assert worker.process.poll() is None
    assert collect_results(cluster, job_id) == {f"t/{name}": "y\n" * 50000 for name in names}


def test_logged_replica_survives_a_restart_on_a_full_file_system(cluster, mounts, tmp_path, gate):
    disk = mounts.mount_disk(cluster.directory / "full", 400 << 20)
    cluster.launchers["full"] = mounts.launcher
    worker = cluster.start_worker(name="full")
    job_id = cluster.submit(
        [
            {"name": "make", "command": "seq 10000 > out/x", "outputs": ["x"]},
            {"name": "delay", "command": f"{make_wait_command(gate)}; touch out/x", "outputs": ["x"]},
            {
                "name": "use",
                "inputs": ["make/x", "delay/x"],
                "command": "wc -l < in/make/x > out/x",
                "outputs": ["x"],
                "results": ["x"],
            },
        ]
    )
    cluster.wait_for_task(job_id, "make", "finished")
    cluster.kill_scheduler()
    worker.kill()
    # This is the state after a power loss before the replica's own sync.
    (replica,) = disk.glob("jobs/*/*.48894.*")
    (replica.parent / "0.log").write_bytes(f"{job_id}/{replica.name}\n".encode() + replica.read_bytes())
    replica.unlink()
    for path in replica.parent.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
    filler = fill_file_system(disk)
    worker = cluster.start_worker("--disk-limit", "300MB", name="full", wait=False)
    cluster.start_scheduler()
    wait_until(lambda: worker.process.poll() is not None or "retrying" in cluster.read_log("full"))
    assert worker.process.poll() is None
    filler.unlink()
    wait_until(replica.exists)
    gate.touch()
    assert collect_results(cluster, job_id) == {"use/x": "10000\n"}
    assert cluster.get_tasks(job_id)["make"]["attempt_count"] == 1
