"""Isolates concurrent tests from each other's CPU load, deletes their files, and starts their S3 servers."""

import os
import socket
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from harness import delete_test_files, enter_network_namespace
from object_store import Bucket, S3Server
from slow_tests_first import SlowTestsFirst

HAS_FAILED = pytest.StashKey[bool]()


def pytest_addoption(parser):
    parser.addoption("--duration-file", help="Records the tests' durations, so that slow ones start early")


def pytest_configure(config):
    """Gives each process of pytest-xdist its own session.

    With autogroups, Linux divides CPU time equally among sessions. In a shared one, a scheduler under test would
    compete with the threads of all other tests and builds for one share, and stall for longer than a lease.
    """
    if hasattr(config, "workerinput"):
        os.setsid()
    if path := config.getoption("--duration-file"):
        config.pluginmanager.register(SlowTestsFirst(Path(path)))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Only a failed test keeps its files. pytest 7.2 would keep those of all tests of the last three runs."""
    report = (yield).get_result()
    item.stash[HAS_FAILED] = item.stash.get(HAS_FAILED, False) or report.failed
    if call.when == "teardown" and not item.stash[HAS_FAILED] and "tmp_path" in item.funcargs:
        delete_test_files(item.funcargs["tmp_path"])


@pytest.fixture(scope="session", autouse=True)
def isolate_storage() -> Iterator[None]:
    """Without `bucket`, an s3:// URL leads to a loopback port that refuses connections, never to the user's account."""
    with socket.socket() as reserved_socket, pytest.MonkeyPatch.context() as patch:
        reserved_socket.bind(("127.0.0.1", 0))
        patch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{reserved_socket.getsockname()[1]}")
        patch.setenv("AWS_ACCESS_KEY_ID", "dummy")
        patch.setenv("AWS_SECRET_ACCESS_KEY", "dummy")
        for name in ("AWS_SESSION_TOKEN", "HANDOFF_STORAGE"):
            patch.delenv(name, raising=False)
        yield


@pytest.fixture(scope="session")
def minio_server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[S3Server]:
    enter_network_namespace()
    directory = tmp_path_factory.mktemp("minio")
    with closing(S3Server("minio", directory)) as server:
        yield server
    delete_test_files(directory)


@pytest.fixture
def bucket(minio_server: S3Server, monkeypatch: pytest.MonkeyPatch) -> Iterator[Bucket]:
    """An empty bucket, which the clusters that are created later reach through its proxy."""
    with closing(Bucket(minio_server)) as bucket:
        for name, value in bucket.environment.items():
            monkeypatch.setenv(name, value)
        yield bucket
