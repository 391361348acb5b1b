"""Runs random jobs on a local cluster under seeded random faults, and checks the history. A long run is a soak test.

Usage: PYTHONPATH=tests/integration python3 tests/faults/chaos.py DIRECTORY --duration 1800
"""

import argparse
import contextlib
import random
import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check_history import add_requirement_argument, report_history
from fault_cluster import LEASE_SECONDS, FaultCluster
from group_cluster import GroupCluster
from group_harness import MEMBERS
from harness import BINARY, wait_until
from history import SCHEDULER, History
from load import Client, add_load_arguments, flip_last_bit
from monitor import list_replicas, measure_process, record_traffic, record_usage
from probe_members import probe_member

SCHEDULER_ARGUMENTS = (f"--lease={LEASE_SECONDS}s", "--snapshot-interval=64KB", "--digest-interval=2s")
# This worker gets no faults, so that a leak in a long-lived worker shows.
STABLE_WORKER = "w0"
# Only a worker with a large limit keeps a write-ahead log and copies small inputs.
SMALL_DISK_LIMIT = 200_000_000
LARGE_DISK_LIMIT = 4_000_000_000
SLOW_LINK_BYTES_PER_SECOND = 500_000
KILL_KINDS = ("kill", "wipe", "revert", "corrupt")


def damage_directory(kind: str, directory: Path) -> None:
    """Empties a killed worker's directory, exchanges it for that of its last `revert`, or corrupts replicas."""
    if kind == "wipe":
        shutil.rmtree(directory, ignore_errors=True)
    elif kind == "revert" and directory.exists():
        old, current = directory.with_suffix(".old"), directory.with_suffix(".current")
        directory.rename(current)
        if old.exists():
            old.rename(directory)
        current.rename(old)
    elif kind == "corrupt":
        paths = (path for path in list_replicas(directory / "jobs") if not path.endswith(".synced"))
        for path in sorted(paths)[::2]:
            flip_last_bit(directory / "jobs" / path)


def has_signal_descriptor(process_id: int) -> bool:
    """Until a starting worker has its signalfd, SIGTERM kills it instead of draining it."""
    for link in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if link.readlink().name == "anon_inode:[signalfd]":
                return True
    return False


class Chaos:
    def __init__(self, cluster: FaultCluster, options: argparse.Namespace) -> None:
        self._cluster = cluster
        self._options = options
        self._is_load_finished = threading.Event()
        self._log_offsets: dict[str, int] = {}  # By worker: where the log of its present process starts.

    def run(self) -> History:
        cluster, options = self._cluster, self._options
        selected = self._start_cluster()
        environment = {**cluster.environment, "HANDOFF_ACCESS": str(cluster.create_control_link("client"))}
        with ThreadPoolExecutor(len(selected) + len(MEMBERS) + 1) as pool:
            futures = [pool.submit(self._inject_faults, targets) for targets in selected]
            futures.append(pool.submit(self._sample_usage))
            if isinstance(cluster, GroupCluster):
                for path in map(cluster.pin_to_member, MEMBERS):
                    futures.append(
                        pool.submit(probe_member, BINARY, cluster.history_directory, path, self._is_load_finished)
                    )
            try:
                Client(BINARY, cluster.history_directory, options, environment).run_jobs()
            finally:
                self._is_load_finished.set()
            for future in futures:
                future.result()
        history = self._finish_history()
        history.has_tight_disks = options.tight_disk_limit is not None
        return history

    def _finish_history(self) -> History:
        """A worker that starts tests its file system in jobs/probe, so the last scan must follow every start."""
        cluster = self._cluster
        wait_until(
            lambda: all(
                "its data port is" in cluster.read_log(name)[offset:] for name, offset in self._log_offsets.items()
            ),
            "every worker has started",
        )
        return cluster.finish_history()

    def _start_cluster(self) -> list[list[str]]:
        """Returns the sets of targets. Each has one fault at a time, and the faults of different sets overlap."""
        cluster, options = self._cluster, self._options
        cluster.start_scheduler(*SCHEDULER_ARGUMENTS, *options.scheduler_option)
        names = [f"w{index}" for index in range(options.worker_count)]
        for name in names:
            self._start_worker(name)
        cluster.wait_for_workers(names)
        target_sets = {"scheduler": [[SCHEDULER]], "workers": [names[1::2], names[2::2]]}
        return [targets for kind in options.targets for targets in target_sets[kind]]

    def _start_worker(self, name: str) -> None:
        disk_limits = (LARGE_DISK_LIMIT, self._options.tight_disk_limit or SMALL_DISK_LIMIT, SMALL_DISK_LIMIT)
        disk_limit = disk_limits[int(name[1:]) % len(disk_limits)]
        self._cluster.create_data_link(name).to_client.max_bytes_per_second = self._options.link_rate
        self._log_offsets[name] = len(self._cluster.read_log(name)) if name in self._log_offsets else 0
        self._cluster.add_worker(name, "--drain-timeout=20s", shape=1, disk_limit=disk_limit, wait=False)

    def _inject_faults(self, targets: list[str]) -> None:
        generator = random.Random(f"{self._options.seed} {targets}")
        deadline = time.monotonic() + self._options.duration
        gap_seconds = self._options.gap_seconds * (self._options.scheduler_gap_factor if SCHEDULER in targets else 1)
        while not self._is_load_finished.wait(generator.uniform(0, 2 * gap_seconds)) and time.monotonic() < deadline:
            target = generator.choice(targets)
            seconds = generator.choice([0.05, 0.3, 1, 1.3, 2.5]) * LEASE_SECONDS * generator.uniform(0.8, 1.2)
            if target == SCHEDULER and isinstance(self._cluster, GroupCluster):
                self._cluster.inject_member_fault(generator, seconds)
            elif target == SCHEDULER:
                self._inject_scheduler_fault(generator.choice(["kill", "kill", "hang"]), seconds)
            else:
                kinds = [*KILL_KINDS, "hang", "both", "inbound", "outbound", "cut", "drain", "slow"]
                self._inject_worker_fault(generator.choice(kinds), target, seconds)

    def _inject_scheduler_fault(self, kind: str, seconds: float) -> None:
        if kind == "hang":
            with self._cluster.hang_process(SCHEDULER):
                time.sleep(seconds)
        else:
            self._cluster.kill_scheduler()
            time.sleep(seconds)
            self._cluster.start_scheduler()

    def _inject_worker_fault(self, kind: str, name: str, seconds: float) -> None:
        cluster = self._cluster
        cluster.check_running(name)
        if kind in KILL_KINDS:
            cluster.kill_worker(name)
            time.sleep(seconds)
            damage_directory(kind, cluster.workers[name].directory)
            self._start_worker(name)
        elif kind == "drain":
            wait_until(lambda: has_signal_descriptor(cluster.get_process(name).pid), f"{name} handles SIGTERM")
            cluster.begin_fault("drain", name)
            cluster.get_process(name).terminate()
            cluster.scan_worker(name, cluster.wait_for_exit(name))
            self._start_worker(name)
        elif kind == "slow":
            cluster.begin_fault("slow", name)
            cluster.data_links[name].to_client.bytes_per_second = SLOW_LINK_BYTES_PER_SECOND
            time.sleep(seconds)
            cluster.data_links[name].release()
            cluster.end_fault(name)
        elif kind == "cut":
            cluster.control_links[name].cut_connections()
            cluster.data_links[name].cut_connections()
        else:
            with cluster.hang_process(name) if kind == "hang" else cluster.partition_worker(name, kind):
                time.sleep(seconds)

    def _sample_usage(self) -> None:
        cluster = self._cluster
        while not self._is_load_finished.wait(1):
            record_usage(cluster.history_directory, "cluster", process_count=len(cluster.list_process_ids()))
            links = cluster.control_links.values()
            record_traffic(cluster.history_directory, sum(link.to_server.byte_count for link in links))
            worker = cluster.workers[STABLE_WORKER]
            usage = measure_process(worker.process.pid, worker.directory)
            record_usage(cluster.history_directory, STABLE_WORKER, **usage)
            for name, usage in cluster.measure_schedulers().items():
                record_usage(cluster.history_directory, name, **usage)


def make_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and its history")
    parser.add_argument("--worker-count", type=int, default=5, help="at least 3")
    parser.add_argument("--tight-disk-limit", type=int, help="the disk limit of every third worker, in bytes")
    parser.add_argument("--link-rate", type=float, default=8e6, help="bytes per second that a worker's data port sends")
    parser.add_argument("--targets", nargs="*", choices=["scheduler", "workers"], default=["scheduler", "workers"])
    parser.add_argument("--gap-seconds", type=float, default=2, help="mean time between the faults of a set of workers")
    parser.add_argument(
        "--scheduler-gap-factor", type=float, default=3, help="the same for the scheduler, as a multiple"
    )
    parser.add_argument("--schedulers", type=int, choices=[1, 3], default=1, help="3 for a group")
    parser.add_argument("--scheduler-option", action="append", default=[], help="passed on; repeatable")
    add_load_arguments(parser)
    return parser


def parse_arguments(arguments: list[str]) -> argparse.Namespace:
    parser = make_parser(__doc__)
    add_requirement_argument(parser)
    return parser.parse_args(arguments)


def main() -> int:
    options = parse_arguments(sys.argv[1:])
    cluster = (GroupCluster if options.schedulers > 1 else FaultCluster)(options.directory.resolve())
    try:
        return report_history(Chaos(cluster, options).run(), options.require)
    finally:
        with open(options.directory / "log-ends.txt", "w") as log_ends, contextlib.redirect_stdout(log_ends):
            cluster.close()


if __name__ == "__main__":
    sys.exit(main())
