"""What tasks receive and produce, and when objects are deleted."""

import contextlib
import hashlib
import os
import random
import select
import socket
import socketserver
import threading
from pathlib import Path

from harness import make_wait_command, read_tree, wait_until

SHUFFLE_JOB = """
[axes]
sample = ["a", "b", "c", "d"]
region = 3

[tasks.split]
for = ["sample"]
outputs = ["{region}.txt"]
command = 'for region in 0 1 2; do echo "$sample$region" > out/$region.txt; done'

[tasks.merge]
for = ["region"]
inputs = ["split/{region}.txt"]
outputs = ["merged"]
results = ["merged"]
command = "cat in/split/*/*.txt > out/merged"
"""


def get_process_field(process_id, file_name, field):
    lines = Path(f"/proc/{process_id}/{file_name}").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{field}:"))


def test_shuffle_delivers_only_results(cluster, results):
    cluster.run("run", cluster.write_job(SHUFFLE_JOB), "--results", results)
    assert read_tree(results) == {f"merge/{r}/merged": f"a{r}\nb{r}\nc{r}\nd{r}\n" for r in range(3)}
    status = cluster.get_status(1)
    assert (status["state"], status["attempt_count"], status["rerun_count"]) == ("finished", 7, 0)
    assert status["bytes_written"] == 72


def test_json_lines_in_any_order(cluster, results):
    tasks = [{"name": "t0", "command": "echo 0 > out/n", "outputs": ["n"]}]
    for index in range(1, 20):
        command = f"echo $(( $(cat in/t{index - 1}/n) + 1 )) > out/n"
        tasks.append({"name": f"t{index}", "command": command, "inputs": [f"t{index - 1}/n"], "outputs": ["n"]})
    tasks[-1]["results"] = ["n"]
    random.Random(1).shuffle(tasks)
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    assert read_tree(results) == {"t19/n": "19\n"}


def test_files_and_directories_travel_both_ways(cluster, results):
    content = random.Random(2).randbytes(3_000_000)
    (cluster.directory / "big").write_bytes(content)
    (cluster.directory / "empty").touch()
    (cluster.directory / "tree/nested").mkdir(parents=True)
    (cluster.directory / "tree/nested/leaf").write_text("leaf\n")
    job = """
    [files]
    big = "big"
    empty = "empty"
    tree = "tree"

    [tasks.copy]
    inputs = ["files/big", "files/empty", "files/tree"]
    outputs = ["digest", "empty", "tree"]
    results = ["digest", "empty", "tree"]
    command = "sha256sum < in/files/big > out/digest; cp -rL in/files/empty in/files/tree out/"
    """
    cluster.run("run", cluster.write_job(job), "--results", results)
    assert read_tree(results) == {
        "copy/digest": f"{hashlib.sha256(content).hexdigest()}  -\n",
        "copy/empty": "",
        "copy/tree/nested/leaf": "leaf\n",
    }


def test_many_files_and_results(cluster, results):
    for index in range(150):
        (cluster.directory / f"input-{index}").write_text(str(index))
    job = """
    axes.index = 150
    files.input = "input-{index}"

    [tasks.copy]
    for = ["index"]
    inputs = ["files/input"]
    outputs = ["copy"]
    results = ["copy"]
    command = "cp in/files/input out/copy"
    """
    cluster.run("run", cluster.write_job(job), "--results", results)
    assert read_tree(results) == {f"copy/{index}/copy": str(index) for index in range(150)}


def test_second_put_is_refused(cluster, results):
    command = "echo first | handoff put x -; echo second > file; ! handoff put x file; echo third > out/x"
    job = [{"name": "t", "command": command, "outputs": ["x"], "results": ["x"], "retries": 0}]
    cluster.run("run", cluster.write_job(job), "--results", results)
    assert read_tree(results) == {"t/x": "first\n"}


def test_outputs_of_failed_attempt_reach_no_consumer(cluster, results):
    job = [
        {"name": "p", "command": "echo $HANDOFF_ATTEMPT | handoff put x -; ((HANDOFF_ATTEMPT == 3))", "outputs": ["x"]},
        {"name": "c", "command": "cp in/p/x out/y", "inputs": ["p/x"], "outputs": ["y"], "results": ["y"]},
    ]
    cluster.run("run", cluster.write_job(job), "--results", results)
    assert read_tree(results) == {"c/y": "3\n"}


def test_failure_propagates_to_descendants_only(cluster, results):
    job = [
        {"name": "bad", "command": "true", "outputs": ["forgotten"], "retries": 1},
        {"name": "child", "command": "true", "inputs": ["bad/forgotten"]},
        {"name": "good", "command": "echo ok > out/x", "outputs": ["x"], "results": ["x"]},
    ]
    assert "forgotten" in cluster.run("run", cluster.write_job(job), "--results", results, exit_code=1).stderr
    assert read_tree(results) == {"good/x": "ok\n"}
    tasks = {name: (task["state"], task["attempt_count"]) for name, task in cluster.get_tasks(1).items()}
    assert tasks == {"bad": ("failed", 2), "child": ("failed", 0), "good": ("finished", 1)}


def test_intermediate_is_deleted_while_job_runs(cluster, tmp_path):
    job = [
        {"name": "a", "command": "head -c 123456 /dev/zero > out/x", "outputs": ["x"]},
        {
            "name": "b",
            "command": make_wait_command(tmp_path / "b") + "; : > out/x",
            "inputs": ["a/x"],
            "outputs": ["x"],
        },
        {"name": "c", "command": make_wait_command(tmp_path / "c"), "inputs": ["b/x"]},
    ]

    def is_stored():
        paths = [path for worker in cluster.workers.values() for path in worker.list_job_entries()]
        try:
            return any(os.path.getsize(path) == 123456 for path in paths)
        except FileNotFoundError:
            return is_stored()

    job_id = cluster.submit(job)
    cluster.wait_for_task(job_id, "b", "running")
    assert is_stored()
    (tmp_path / "b").touch()
    wait_until(lambda: not is_stored(), "a/x is deleted")
    assert cluster.get_status(job_id)["state"] == "running"
    (tmp_path / "c").touch()
    cluster.run("wait", job_id)


def test_large_object_is_streamed(start_cluster, results, monkeypatch):
    # By default, ASan keeps 256 MB of freed memory resident.
    monkeypatch.setenv("ASAN_OPTIONS", os.environ.get("ASAN_OPTIONS", "") + ":quarantine_size_mb=16")
    cluster = start_cluster(worker_count=1, cpus=1)
    cluster.start_worker(cpus=2)
    size_bytes = 400_000_000
    job = f"""
    tasks.read = {{ inputs = ["make/x"], cpus = 2, command = "test $(wc -c < in/make/x) = {size_bytes}" }}

    [tasks.make]
    outputs = ["x"]
    results = ["x"]
    command = "truncate -s {size_bytes} out/x"
    """
    peaks_before = [get_process_field(worker.process.pid, "status", "VmHWM") for worker in cluster.workers.values()]
    cluster.run("run", cluster.write_job(job), "--results", results)
    assert (results / "make/x").stat().st_size == size_bytes
    (results / "make/x").unlink()
    for worker, peak_kib in zip(cluster.workers.values(), peaks_before, strict=True):
        assert (get_process_field(worker.process.pid, "status", "VmHWM") - peak_kib) * 1024 < size_bytes / 2
    wait_until(lambda: sum(worker["bytes_sent"] for worker in cluster.get_json("workers")) >= size_bytes)


class CountingRelay(socketserver.BaseRequestHandler):
    """Forwards a connection to server.target_address, and appends the size of each chunk to server.chunk_sizes."""

    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.target_address) as upstream:
            peers = {self.request: upstream, upstream: self.request}
            while True:
                for source in select.select(peers, [], [])[0]:
                    if not (chunk := source.recv(65536)):
                        return
                    self.server.chunk_sizes.append(len(chunk))
                    peers[source].sendall(chunk)


def test_object_bytes_bypass_scheduler(start_cluster, results):
    cluster = start_cluster(worker_count=0)
    relay = socketserver.ThreadingTCPServer(("127.0.0.1", 0), CountingRelay)
    relay.daemon_threads = True
    relay.target_address, relay.chunk_sizes = tuple(cluster.address.split(":")), []
    threading.Thread(target=relay.serve_forever, daemon=True).start()
    direct_access = cluster.access_file.read_text()
    cluster.access_file.write_text(direct_access.replace(cluster.address, f"127.0.0.1:{relay.server_address[1]}"))
    cluster.start_worker()
    cluster.start_worker()
    (cluster.directory / "input").write_bytes(random.Random(3).randbytes(30_000_000))
    job = """
    files.input = "input"
    tasks.copy = { inputs = ["files/input"], outputs = ["x"], results = ["x"], command = "cp in/files/input out/x" }
    """
    cluster.run("run", cluster.write_job(job), "--results", results)
    assert (results / "copy/x").stat().st_size == 30_000_000
    assert 0 < sum(relay.chunk_sizes) < 3_000_000
    cluster.check_cleanup()
    cluster.access_file.write_text(direct_access)
    relay.shutdown()
    relay.server_close()


def test_jobs_run_side_by_side_and_cancel_is_separate(cluster, results, tmp_path):
    def make_job(text):
        command = f"{make_wait_command(tmp_path / 'go')}; echo {text} > out/x"
        return [{"name": "t", "command": command, "outputs": ["x"], "results": ["x"]}]

    first, second = cluster.submit(make_job("first")), cluster.submit(make_job("second"))
    for job_id in (first, second):
        cluster.wait_for_task(job_id, "t", "running")
    assert cluster.get_json("cancel", first)["state"] == "cancelled"
    cluster.run("wait", first, exit_code=1)
    (tmp_path / "go").touch()
    cluster.run("collect", second, "--results", results)
    assert read_tree(results) == {"t/x": "second\n"}


def test_task_that_fits_no_worker_is_reported(cluster):
    job_id = cluster.submit([{"name": "wide", "command": "true", "cpus": 8}])
    wait_until(lambda: any("cpus=8" in note for note in cluster.get_status(job_id)["notes"]))
    assert "cpus=8" in cluster.run("status", job_id).stdout
    assert "cpus=8" in cluster.run("explain", job_id, "wide").stdout
    cluster.start_worker(cpus=8)
    cluster.run("wait", job_id)
