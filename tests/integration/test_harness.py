"""The harness isolates a test from other programs, and leaves no process behind."""

import os
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from harness import Cluster, enter_network_namespace, wait_until


def test_ports_are_private():
    if subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        pytest.skip("needs a network namespace (root with CAP_SYS_ADMIN)")
    assert os.readlink("/proc/thread-self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net")


def test_server_stays_reachable_when_another_suite_starts():
    with socket.create_server(("127.0.0.1", 0)) as server:
        enter_network_namespace()
        socket.create_connection(server.getsockname()).close()


def test_close_ends_a_detached_collector(tmp_path, results):
    def has_collector():
        for path in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if f"--results\0{results}\0".encode() in (path / "cmdline").read_bytes():
                    return True
        return False

    cluster = Cluster(tmp_path / "cluster")
    try:
        cluster.start_scheduler()
        cluster.submit([{"name": "task", "command": "true", "outputs": ["x"], "results": ["x"]}], "--results", results)
        wait_until(has_collector, "the collector starts")
    finally:
        cluster.close()
    wait_until(lambda: not has_collector(), "the collector ends")
