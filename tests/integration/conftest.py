"""Fixtures for tests on real processes. Each test has its own directories and ports, so tests can run in parallel."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from group_harness import Group
from harness import Argument, Cluster, enter_network_namespace, reserve_port


@pytest.fixture(scope="session", autouse=True)
def private_ports() -> None:
    enter_network_namespace()


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """Returns a function that starts a cluster with active workers. The teardown checks that every jobs/ is empty."""
    clusters: list[Cluster] = []
    with ExitStack() as teardown:

        def start(
            worker_count: int = 2,
            cpus: int = 2,
            scheduler_arguments: Sequence[Argument] = (),
            worker_arguments: Sequence[Argument] = (),
        ) -> Cluster:
            cluster = Cluster(tmp_path / f"cluster-{len(clusters)}")
            clusters.append(cluster)
            teardown.callback(cluster.close)
            if worker_count == 1:
                cluster.default_scheduler_arguments = ["--protect=none"]  # As `cluster start` does.
            cluster.start_scheduler(*scheduler_arguments)
            for _ in range(worker_count):
                cluster.start_worker(*worker_arguments, cpus=cpus, wait=False)
            cluster.wait_for_workers(cluster.workers)
            return cluster

        yield start
        for cluster in clusters:
            cluster.check_cleanup()


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """A scheduler and two workers with two CPUs each."""
    return start_cluster()


@pytest.fixture
def stopped_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster without processes."""
    with closing(Cluster(tmp_path / "cluster")) as cluster:
        yield cluster
        cluster.check_cleanup()


@pytest.fixture
def group(stopped_cluster: Cluster) -> Group:
    """A leader and two followers, without workers."""
    group = Group(stopped_cluster)
    group.start_members()
    group.wait_for_all_members()
    return group


@pytest.fixture
def results(tmp_path: Path) -> Path:
    """A path for --results that does not exist yet."""
    return tmp_path / "results"


@pytest.fixture
def closed_address() -> Iterator[str]:
    """HOST:PORT of a loopback socket of this test that refuses connections."""
    with reserve_port() as bound_socket:
        yield f"127.0.0.1:{bound_socket.getsockname()[1]}"
