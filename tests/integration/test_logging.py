"""The scheduler's log on a pipe that nobody reads."""

import contextlib
import os
from collections.abc import Callable, Iterator

import pytest
from harness import Cluster, wait_until


@pytest.fixture
def blocked_cluster(start_cluster: Callable[..., Cluster]) -> Iterator[Cluster]:
    """Its scheduler's stderr is a full pipe."""
    cluster = start_cluster(worker_count=1)
    cluster.kill_scheduler()
    log_path = cluster.directory / "scheduler.log"
    log_path.unlink()
    os.mkfifo(log_path)
    descriptor = os.open(log_path, os.O_RDWR | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n" * 4096)
    cluster.scheduler = cluster.spawn("scheduler", "scheduler", "--state-directory", cluster.state_directory)
    log_path.unlink()
    log_path.touch()
    yield cluster
    os.close(descriptor)


def test_scheduler_runs_jobs_and_stops_while_stderr_is_full(blocked_cluster: Cluster) -> None:
    wait_until(lambda: blocked_cluster.run("jobs", exit_code=None).returncode == 0, "the scheduler answers")
    blocked_cluster.run("run", "--array", "1-3", "--", "true")
    assert blocked_cluster.scheduler is not None
    blocked_cluster.scheduler.terminate()
    assert blocked_cluster.scheduler.wait(30) == 0
    blocked_cluster.scheduler = None
