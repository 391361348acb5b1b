"""Fixtures of the fault tests. Each test has its own processes, directories and ports."""

import os
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from fault_cluster import LEASE_SECONDS, FaultCluster
from harness import Argument, wait_until
from workload import Workload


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
