"""Logs on a pipe that nobody reads."""

import contextlib
import os
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import Cluster, wait_until

FillLog = Callable[[Path], contextlib.AbstractContextManager[None]]


@pytest.fixture
def fill_log() -> Iterator[FillLog]:
    """A process that opens the log within the returned context gets a pipe that stays full until the test ends."""
    descriptors = []

    @contextlib.contextmanager
    def replace_with_full_pipe(log_path: Path) -> Iterator[None]:
        log_path.unlink(missing_ok=True)
        os.mkfifo(log_path)
        descriptors.append(os.open(log_path, os.O_RDWR | os.O_NONBLOCK))
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(descriptors[-1], b"\n" * 4096)
        yield
        log_path.unlink()
        log_path.touch()

    yield replace_with_full_pipe
    for descriptor in descriptors:
        os.close(descriptor)


def test_scheduler_runs_jobs_and_stops_while_stderr_is_full(start_cluster, fill_log: FillLog) -> None:
    cluster: Cluster = start_cluster(worker_count=1)
    cluster.kill_scheduler()
    with fill_log(cluster.directory / "scheduler.log"):
        cluster.scheduler = cluster.spawn("scheduler", "scheduler", "--state-directory", cluster.state_directory)
    wait_until(lambda: cluster.run("jobs", exit_code=None).returncode == 0, "the scheduler answers")
    cluster.run("run", "--array", "1-3", "--", "true")
    cluster.scheduler.terminate()
    assert cluster.scheduler.wait(30) == 0
    cluster.scheduler = None


def test_worker_runs_jobs_and_stops_while_stderr_is_full(start_cluster, fill_log: FillLog) -> None:
    cluster: Cluster = start_cluster(worker_count=0)
    with fill_log(cluster.directory / "worker-0.log"):
        worker = cluster.start_worker(wait=False)
    cluster.wait_for_workers([worker.name])
    cluster.run("run", "--array", "1-3", "--", "true")
    worker.process.terminate()
    assert worker.process.wait(30) == 0
