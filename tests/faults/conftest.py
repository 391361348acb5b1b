"""Fixtures of the fault tests. Each test has its own processes, directories and ports."""

import os
import subprocess
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any

import pytest
import stall_watchdog
from _pytest.runner import runtestprotocol
from fault_cluster import LEASE_SECONDS, FaultCluster
from harness import Argument, enter_network_namespace, wait_until
from workload import Workload

MAX_PAUSED_RUN_COUNT = 3
WAS_PAUSED = pytest.StashKey[bool]()


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
def pytest_runtest_makereport(item: pytest.Function, call: pytest.CallInfo[None]) -> Generator[None, Any, None]:
    """A pause by the stall watchdog extends the product's timeouts and can hide a bug, so such a run cannot pass."""
    report = (yield).get_result()
    directory = item.funcargs.get("tmp_path")
    if call.when != "call" or not report.passed or not isinstance(directory, Path):
        return
    if any(directory.glob(f"*/{stall_watchdog.MARKER_NAME}")):
        item.stash[WAS_PAUSED] = True
        report.outcome = "skipped"
        report.longrepr = (*item.location[:2], f"the stall watchdog paused {MAX_PAUSED_RUN_COUNT} runs of {item.name}")


def pytest_runtest_protocol(item: pytest.Item, nextitem: pytest.Item | None) -> bool:
    """Repeats a test that passed with such a pause. A failure is final, with or without one."""
    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    for _ in range(MAX_PAUSED_RUN_COUNT):
        item.stash[WAS_PAUSED] = False
        reports = runtestprotocol(item, log=False, nextitem=nextitem)
        if not item.stash[WAS_PAUSED] or any(report.failed for report in reports):
            break
    for report in reports:
        item.ihook.pytest_runtest_logreport(report=report)
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True


@pytest.fixture(scope="session", autouse=True)
def private_ports() -> None:
    enter_network_namespace()


@pytest.fixture
def stopped_cluster(tmp_path: Path) -> Iterator[FaultCluster]:
    cluster = FaultCluster(tmp_path / "cluster")
    yield cluster
    cluster.close()


@pytest.fixture
def cluster(stopped_cluster: FaultCluster, request: pytest.FixtureRequest) -> FaultCluster:
    """A scheduler without workers. The marker scheduler_arguments adds options."""
    marker = request.node.get_closest_marker("scheduler_arguments")
    stopped_cluster.start_scheduler(f"--lease={LEASE_SECONDS}s", *(marker.args if marker else ()))
    return stopped_cluster


@pytest.fixture
def workload() -> Workload:
    return Workload("job")


@pytest.fixture
def gate(tmp_path: Path) -> Path:
    """A path that tasks wait for and that the test creates."""
    return tmp_path / "gate"


@pytest.fixture
def require_namespaces() -> None:
    result = subprocess.run(["unshare", "--mount", "--time", "true"], capture_output=True, text=True)
    if result.returncode != 0:
        pytest.skip(f"needs mount and time namespaces (root with CAP_SYS_ADMIN): {result.stderr.strip()}")


class MountNamespace:
    """Mounts that only the processes started through `launcher` see, and that end with the test."""

    def __init__(self, process_id: int) -> None:
        # Entering a mount namespace resets the root directory, so without --root a command would leave a chroot.
        self.launcher: list[Argument] = ["nsenter", "--mount", "--root", "--wd", "--target", process_id]
        self._root = Path(f"/proc/{process_id}/root")

    def run(self, *command: Argument) -> None:
        subprocess.run([*map(str, self.launcher), *map(str, command)], check=True)

    def mount_disk(self, directory: Path, size_bytes: int) -> Path:
        """Mounts a small file system on `directory`, and returns the path by which the test reaches it."""
        directory.mkdir()
        self.run("mount", "--types", "tmpfs", "--options", f"size={size_bytes}", "tmpfs", directory)
        return self._root / directory.relative_to("/")


@pytest.fixture
def mounts(require_namespaces: None) -> Iterator[MountNamespace]:
    command = ["unshare", "--mount", "--propagation", "private", "sh", "-c", "echo && exec cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as owner:
        assert owner.stdout is not None and owner.stdout.readline()
        yield MountNamespace(owner.pid)


@pytest.fixture
def inject_errors(tmp_path: Path) -> Iterator[Callable[..., subprocess.Popen[bytes]]]:
    """Returns a function that makes system calls of a process fail with EIO, until the returned tracer is ended."""
    if os.geteuid() != 0:
        pytest.skip("tracing a process that is not a descendant needs root")
    tracers: list[subprocess.Popen[bytes]] = []

    def inject(
        process_id: int, system_calls: str, effect: str = "error=EIO", is_main_thread_only: bool = False
    ) -> subprocess.Popen[bytes]:
        log_path = tmp_path / f"strace-{len(tracers)}.txt"
        options = ["-b", "execve", "-e", f"trace={system_calls}", "-e", f"inject={system_calls}:{effect}"]
        options += [] if is_main_thread_only else ["-f"]
        with log_path.open("wb") as log:
            tracers.append(subprocess.Popen(["strace", *options, "-p", str(process_id)], stderr=log))
        wait_until(lambda: "attached" in log_path.read_text(), "strace attaches")
        return tracers[-1]

    yield inject
    for tracer in tracers:
        tracer.kill()
        tracer.wait()
