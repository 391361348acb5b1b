"""Commands that are interrupted, repeated after a failure, or given text that cannot be sent."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import threading
from pathlib import Path

import pytest
from harness import BINARY, TIMEOUT_SECONDS, make_wait_command, run_handoff, wait_until


def test_repeated_reproduce_does_not_install_input_of_earlier_job(cluster, tmp_path):
    def write_job(first_command, second_command):
        commands = {"a": first_command, "b": second_command}
        producers = [{"name": name, "command": text, "outputs": ["x"], "retries": 0} for name, text in commands.items()]
        return cluster.write_job([*producers, {"name": "t", "command": "cat in/*/x", "inputs": ["a/x", "b/x"]}])

    options = ["t", "--directory", tmp_path / "debug"]
    cluster.run("reproduce", write_job("echo old > out/x", "false"), *options, exit_code=1)
    process = cluster.run("reproduce", write_job("false", "echo b > out/x"), *options, exit_code=1)
    assert "input a/x could not be recomputed" in process.stderr
    cluster.run("reproduce", write_job("echo new > out/x", "echo b > out/x"), *options)
    assert subprocess.check_output([tmp_path / "debug/run"], text=True) == "new\nb\n"


def test_reproduce_continues_after_failed_copy(cluster, tmp_path):
    (tmp_path / "large").write_bytes(b"x" * 2_000_000)
    job = cluster.write_job(
        [
            {"name": "job", "files": {"large": str(tmp_path / "large")}},
            {"name": "a", "command": f"echo run >> {tmp_path}/runs; echo a > out/x", "outputs": ["x"]},
            {"name": "t", "command": "cat in/a/x in/files/large | wc -c", "inputs": ["a/x", "files/large"]},
        ]
    )
    arguments = ["reproduce", job, "t", "--directory", tmp_path / "debug"]
    limited = subprocess.run(["prlimit", "--fsize=1000000", "--core=0", BINARY, *arguments], env=cluster.environment)
    assert limited.returncode != 0 and (tmp_path / "debug/work").exists()
    cluster.run(*arguments)
    assert subprocess.check_output([tmp_path / "debug/run"], text=True) == "2000002\n"
    assert (tmp_path / "runs").read_text() == "run\n"
    assert "is not empty" in cluster.run(*arguments, exit_code=2).stderr


def test_group_start_without_etcd_leaves_the_directory_usable(tmp_path):
    environment = {"PATH": str(tmp_path)}
    start = ["cluster", "start", "--workers", 0, "--directory", tmp_path / "cluster"]
    assert "etcd" in run_handoff(*start, "--schedulers", 3, env=environment, exit_code=1).stderr
    run_handoff(*start, env=environment)
    run_handoff("cluster", "stop", "--directory", tmp_path / "cluster")


@contextlib.contextmanager
def start_local_run(tmp_path):
    """Yields the process and its TMPDIR. Its task creates the file `started`, and never ends."""
    job = tmp_path / "job.jsonl"
    command = f"touch {tmp_path}/started; {make_wait_command(tmp_path / 'never')}"
    job.write_text(json.dumps({"name": "t", "command": command}))
    temporary_directory = tmp_path / "temporary"
    temporary_directory.mkdir(exist_ok=True)
    environment = {**os.environ, "TMPDIR": str(temporary_directory)}
    with subprocess.Popen([BINARY, "run", job, "--local", "1"], env=environment, stderr=subprocess.PIPE) as process:
        try:
            yield process, temporary_directory
        finally:
            process.kill()


def test_local_run_fails_when_its_launcher_is_killed(tmp_path):
    with start_local_run(tmp_path) as (process, temporary_directory):
        wait_until((tmp_path / "started").exists)
        os.kill(int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()), signal.SIGKILL)
        assert b"its launcher process was killed" in process.communicate(timeout=TIMEOUT_SECONDS)[1]
        assert process.returncode == 1
        assert not os.listdir(temporary_directory)


def test_signal_at_the_start_of_local_run_leaves_no_directory(tmp_path):
    for _ in range(5):
        with start_local_run(tmp_path) as (process, temporary_directory):
            while not list(temporary_directory.glob("handoff-*")):  # The interval of interest lasts milliseconds.
                assert process.poll() is None
            process.kill()
        wait_until(lambda: not os.listdir(tmp_path / "temporary"), "the directory is removed")


def test_client_repeats_damaged_handshake(cluster, tmp_path):
    access_text = cluster.access_file.read_text()
    scheduler_address = cluster.get_json("schedulers")[0]["address"]
    host, port = scheduler_address.split(":")

    def forward(source, destination, damages_first_segment):
        with contextlib.suppress(OSError):
            while data := bytearray(source.recv(65536)):
                data[-1] ^= damages_first_segment  # The ClientHello ends with the binder of the secret.
                damages_first_segment = False
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)

    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        access_file = tmp_path / "proxy-access"
        access_file.touch(mode=0o600)
        access_file.write_text(access_text.replace(scheduler_address, f"127.0.0.1:{listener.getsockname()[1]}"))
        client = stack.enter_context(subprocess.Popen([BINARY, "jobs", "--access", access_file]))
        listener.settimeout(TIMEOUT_SECONDS)
        for is_damaged in (True, False):
            near = stack.enter_context(listener.accept()[0])
            far = stack.enter_context(socket.create_connection((host, int(port))))
            for arguments in [(near, far, is_damaged), (far, near, False)]:
                threading.Thread(target=forward, args=arguments, daemon=True).start()
        assert client.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.parametrize(
    "arguments",
    [["logs", "1"], ["tasks", "1", "--prefix"], ["worker", "drain"], ["worker", "--name"], ["worker", "--zone"]],
)
def test_name_that_is_not_utf8_is_refused(arguments):
    assert "UTF-8" in run_handoff(*arguments, os.fsdecode(b"M\xfcller"), exit_code=2).stderr


def test_worker_directory_of_version_1_becomes_version_2(start_cluster):
    cluster = start_cluster(worker_count=1)
    worker = cluster.workers["worker-0"]
    worker.kill()
    identity = worker.directory / "identity"
    identity.write_text(identity.read_text().replace("version=2", "version=1"))
    cluster.start_worker(name=worker.name)
    cluster.run("run", "--array", "1", "--", "true")
    wait_until(lambda: identity.read_text().startswith("version=2\n"))


def test_numbers_are_decimal(cluster):
    job_ids = [cluster.submit([{"name": "t", "command": "true"}]) for _ in range(10)]
    assert cluster.get_json("status", "010")["id"] == job_ids[-1] == 10
    assert "not a decimal integer" in cluster.run("status", "0x1", exit_code=2).stderr
    for job_id in job_ids:
        cluster.run("wait", job_id)


def test_stop_leaves_the_cluster_of_another_directory(tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    run_handoff("cluster", "start", "--workers", 0, "--directory", first)
    run_handoff("cluster", "stop", "--directory", first)
    run_handoff("cluster", "start", "--workers", 0, "--directory", second, "--access", first / "access")
    try:
        assert "another directory" in run_handoff("cluster", "stop", "--directory", first, exit_code=1).stderr
    finally:
        run_handoff("cluster", "stop", "--directory", second)


def test_copy_of_access_file_follows_the_change_to_a_group(tmp_path):
    for scheduler_count in (1, 3):
        options = ["--directory", tmp_path / "cluster", "--access", tmp_path / "copy"]
        run_handoff("cluster", "start", "--workers", 0, "--schedulers", scheduler_count, *options)
        run_handoff("cluster", "stop", *options)
        assert (tmp_path / "copy").read_text() == (tmp_path / "cluster/access").read_text()


def test_start_of_a_group_leaves_the_access_file_of_another_directory(tmp_path):
    access = tmp_path / "first/access"
    texts = set()
    for name, scheduler_count in [("first", 1), ("second", 1), ("second", 3), ("third", 3)]:
        options = ["--directory", tmp_path / name, "--access", access]
        run_handoff("cluster", "start", "--workers", 0, "--schedulers", scheduler_count, *options)
        run_handoff("cluster", "stop", *options)
        texts.add(access.read_text())
    assert len(texts) == 1


def test_access_create_rewrites_the_target_of_a_link(tmp_path):
    target, link = tmp_path / "access", tmp_path / "link"
    link.symlink_to(target)
    create = ["access", "create", "--output", link, "--scheduler"]
    run_handoff(*create, "127.0.0.1:1", exit_code=1)
    target.touch()
    run_handoff(*create, "127.0.0.1:1")
    run_handoff(*create, "127.0.0.1:2", "--secret-from", link)
    assert link.is_symlink()
    assert "127.0.0.1:2" in target.read_text()


def test_start_with_fewer_workers_is_refused_after_a_missing_directory(tmp_path):
    (tmp_path / "cluster/worker-2/jobs/1").mkdir(parents=True)
    options = ["--directory", tmp_path / "cluster", "--access", tmp_path / "access"]
    try:
        assert "--workers 3" in run_handoff("cluster", "start", "--workers", 1, *options, exit_code=1).stderr
    finally:
        run_handoff("cluster", "stop", *options, exit_code=None)


def test_start_with_fewer_workers_is_refused_while_they_have_files(tmp_path):
    options = ["--directory", tmp_path / "cluster", "--access", tmp_path / "access"]
    job = tmp_path / "job.toml"
    job.write_text("tasks.t = {outputs = 'o', results = 'o', rerun = 'never', command = 'echo kept > out/o'}")
    run_handoff("cluster", "start", "--workers", 2, *options)
    try:
        run_handoff("submit", job, *options[2:])
        wait_until(lambda: json.loads(run_handoff("status", 1, "--json", *options[2:]).stdout)["state"] == "collecting")
        run_handoff("cluster", "stop", *options)
        assert "--workers 2" in run_handoff("cluster", "start", "--workers", 1, *options, exit_code=1).stderr
        run_handoff("cluster", "start", "--workers", 2, *options)
        run_handoff("collect", 1, "--results", tmp_path / "results", *options[2:])
        assert (tmp_path / "results/t/o").read_text() == "kept\n"
    finally:
        run_handoff("cluster", "stop", *options, exit_code=None)
