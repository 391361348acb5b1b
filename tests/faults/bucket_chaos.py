"""Like chaos.py, for jobs whose inputs, results and store are in a MinIO on loopback, behind a faulty proxy.

Usage: PYTHONPATH=tests/integration /usr/bin/python3 tests/faults/bucket_chaos.py DIRECTORY --duration 60
"""

import argparse
import contextlib
import json
import os
import random
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from bucket_load import LIVE_STATES, BucketClient
from chaos import Chaos, make_parser
from check_bucket import (
    FLEET,
    STORAGE,
    BucketHistory,
    check_bucket_history,
    load_bucket_history,
    summarize_bucket_history,
)
from check_storage import CLEANUP_SECONDS
from fault_cluster import LEASE_SECONDS, FaultCluster
from faulty_proxy import Fault
from group_cluster import GroupCluster
from harness import enter_network_namespace, wait_until
from logged_task import append_record, get_time
from object_store import Bucket, S3Server

# All workers share a machine, so with this, every output of rerun=never goes to the store.
STORE_OPTION = "--protect=machine"
FLEET_FAULT_KINDS = ("wipe", "wipe", "drain", "kill", "hang", "both")
# Requests that write, which are those that matter if they are late or their reply is lost.
WRITE_PATTERN = "^(PUT|POST|DELETE) "


def draw_storage_faults(generator: random.Random) -> list[Fault]:
    pattern = generator.choice(["", WRITE_PATTERN, "^POST .*uploadId", "^PUT .*/exports/", "/store/", "^GET "])
    choices = [
        [Fault("error", pattern)],
        [Fault("reset", pattern)],
        [Fault("hold", pattern)],
        [Fault("lose_reply", pattern, probability=0.5)],
        [Fault("error", pattern, probability=0.3, status=500, code="InternalError"), Fault("truncate", "^GET ", 20)],
        [Fault("corrupt", "^PUT .*partNumber", probability=0.3)],
        [Fault("delay", pattern, seconds=LEASE_SECONDS / 2)],
    ]
    return generator.choice(choices)


class BucketChaos(Chaos):
    def __init__(self, cluster: FaultCluster, bucket: Bucket, options: argparse.Namespace) -> None:
        super().__init__(cluster, options)
        self._bucket = bucket
        self._worker_locks: dict[str, threading.Lock] = defaultdict(threading.Lock)

    def record_history(self) -> BucketHistory:
        cluster, options = self._cluster, self._options
        target_sets = self._start_cluster()
        with contextlib.closing(FaultCluster(cluster.directory / "rival")) as rival:
            if options.rival_rate > 0:
                rival.start_scheduler(f"--lease={LEASE_SECONDS}s", STORE_OPTION)
                for name in ("r0", "r1"):
                    rival.add_worker(name, shape=1)
            client = BucketClient(cluster, rival, self._bucket, options)
            with ThreadPoolExecutor(len(target_sets) + len(options.outages) + 1) as pool:
                futures = [pool.submit(self._inject_faults, targets) for targets in target_sets]
                futures += [pool.submit(self._inject_outages, target) for target in options.outages]
                try:
                    client.run_jobs()
                finally:
                    self._is_load_finished.set()
                for future in futures:
                    future.result()
                if rival.scheduler:
                    self._record_rival_jobs(rival)
                list(pool.map(client.record_final_state, client.finished_workloads))
        return load_bucket_history(self._finish_history(), cluster.history_directory)

    def _record_rival_jobs(self, rival: FaultCluster) -> None:
        wait_until(lambda: all(job["state"] not in LIVE_STATES for job in rival.get_json("jobs")), "the rivals end")
        for job in rival.get_json("jobs"):
            status = rival.get_status(job["id"])
            append_record(self._cluster.history_directory / "client.history", "rival", status=status)

    def _inject_worker_fault(self, kind: str, name: str, seconds: float) -> None:
        with self._worker_locks[name]:
            super()._inject_worker_fault(kind, name, seconds)

    @contextlib.contextmanager
    def _record_outage(self, target: str) -> Iterator[None]:
        start = get_time()
        yield
        append_record(self._cluster.history_directory / "client.history", "outage", target=target, start=start)

    def _inject_outages(self, target: str) -> None:
        options, proxy = self._options, self._bucket.proxy
        generator = random.Random(f"{options.seed} {target}")
        deadline = time.monotonic() + options.duration
        gap_seconds = options.gap_seconds * (3 if target == FLEET else 1)
        # With some latency, the faults of workers often interrupt an export.
        latency = [Fault("delay", WRITE_PATTERN, seconds=options.latency)]
        if target == STORAGE:
            proxy.faults = latency
        while not self._is_load_finished.wait(generator.uniform(0, 2 * gap_seconds)) and time.monotonic() < deadline:
            seconds = generator.choice([0.1, 0.3, 1, 1.5]) * LEASE_SECONDS
            with self._record_outage(target):
                if target == STORAGE:
                    proxy.faults = draw_storage_faults(generator) + latency
                    time.sleep(seconds)
                    proxy.faults = latency
                else:
                    self._inject_fleet_fault(generator.choice(FLEET_FAULT_KINDS), seconds)
        if target == STORAGE:
            proxy.faults = []

    def _inject_fleet_fault(self, kind: str, seconds: float) -> None:
        names = list(self._cluster.workers)
        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(lambda name: self._inject_worker_fault(kind, name, seconds), names))


def parse_arguments(arguments: list[str]) -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument(
        "--outages",
        nargs="*",
        choices=[FLEET, STORAGE],
        default=[FLEET, STORAGE],
        help="faults of all workers at once, and of the proxy",
    )
    parser.add_argument("--latency", type=float, default=0.15, help="the proxy's longest delay of a write, in seconds")
    parser.add_argument("--rival-rate", type=float, default=0.3, help="share of workloads that another cluster starts")
    parser.add_argument(
        "--cleanup-timeout", type=float, default=3 * CLEANUP_SECONDS, help="seconds to wait for a cleanup, with outages"
    )
    parser.set_defaults(worker_count=4, group_count=2)
    parser.set_defaults(hold_rate=0.2, resume_rate=0.5, interrupt_rate=0.25)
    options = parser.parse_args(arguments)
    options.scheduler_option = options.scheduler_option or [STORE_OPTION]
    return options


def main() -> int:
    options = parse_arguments(sys.argv[1:])
    directory = options.directory.resolve()
    enter_network_namespace()
    with contextlib.ExitStack() as resources:
        server = resources.enter_context(contextlib.closing(S3Server("minio", directory / "minio")))
        bucket = resources.enter_context(contextlib.closing(Bucket(server)))
        os.environ.update(bucket.environment)
        cluster = (GroupCluster if options.schedulers > 1 else FaultCluster)(directory / "cluster")
        resources.enter_context(
            contextlib.redirect_stdout(resources.enter_context(open(directory / "log-ends.txt", "w")))
        )
        resources.callback(cluster.close)
        history = BucketChaos(cluster, bucket, options).record_history()
        (directory / "requests.txt").write_text("\n".join(bucket.proxy.requests))
    violations = check_bucket_history(history)
    for violation in violations:
        print(f"{violation.kind}: {violation.message}", file=sys.stderr)
    print(json.dumps(summarize_bucket_history(history, violations)))
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
