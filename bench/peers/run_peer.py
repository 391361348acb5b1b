#!/usr/bin/env python3
"""Runs a JSON Lines job on TaskVine, Dask or Ray and prints its measurements as one JSON line.

The cluster runs in a new network namespace that has only loopback (except with --external-workers)
and in a new PID namespace, whose exit terminates every process of the cluster.
"""

from __future__ import annotations

import argparse
import importlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

MODULE_DIRECTORY = Path(__file__).resolve().parent
sys.path.append(str(MODULE_DIRECTORY.parent))

from common import ClusterOptions  # noqa: E402
from isolation import is_isolated, make_isolated_command  # noqa: E402
from metrics import get_cpu_seconds, get_peak_rss_bytes  # noqa: E402
from workload import read_tasks  # noqa: E402


def run_job(arguments: argparse.Namespace, work_directory: Path) -> None:
    """Creates `started` in `work_directory` when the timed interval begins, and `report.json` when it ends."""
    os.environ |= {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "PYTHONPATH": f"{MODULE_DIRECTORY}:{MODULE_DIRECTORY.parent}",
        "OMP_NUM_THREADS": "1",
    }
    worker_directories = [work_directory / "workers" / str(index) for index in range(arguments.workers)]
    for directory in worker_directories:
        directory.mkdir(parents=True)
    tuning = {name: json.loads(value) for name, _, value in (item.partition("=") for item in arguments.tune)}
    options = ClusterOptions(
        work_directory,
        worker_directories,
        arguments.cpus,
        arguments.store_bytes,
        arguments.port,
        arguments.external_workers,
        tuning,
    )
    tasks = read_tasks(arguments.job_file)
    with importlib.import_module(f"{arguments.peer}_adapter").start_cluster(options) as cluster:
        scheduler_pids = [os.getpid(), *cluster.scheduler_pids]
        (work_directory / "started").touch()
        start_cpu_seconds, start_time = sum(map(get_cpu_seconds, scheduler_pids)), time.monotonic()
        cluster.run_job(tasks, arguments.results_directory.resolve())
        report = {
            "tuning_overrides": tuning,
            "seconds": round(time.monotonic() - start_time, 2),
            "scheduler_cpu_seconds": round(sum(map(get_cpu_seconds, scheduler_pids)) - start_cpu_seconds, 2),
            "scheduler_rss_bytes": sum(map(get_peak_rss_bytes, scheduler_pids)),
        }
        (work_directory / "report.tmp").write_text(json.dumps(report))
        (work_directory / "report.tmp").rename(work_directory / "report.json")


def run_in_namespaces(arguments: argparse.Namespace) -> int:
    """Runs this script again inside the namespaces and prints its report."""
    with tempfile.TemporaryDirectory(prefix="peer-", dir=arguments.work_directory, ignore_cleanup_errors=True) as path:
        script_arguments = [*sys.argv, f"--work-directory={os.path.abspath(path)}"]
        command = make_isolated_command(arguments.peer, script_arguments, not arguments.external_workers)
        try:
            exit_code = subprocess.call(command, stdout=sys.stderr, timeout=arguments.timeout)
        except subprocess.TimeoutExpired:
            raise SystemExit(f"{arguments.peer} is unfinished at timeout={arguments.timeout} s") from None
        if exit_code == 0:
            print(Path(path, "report.json").read_text())
        return exit_code


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("peer", choices=["taskvine", "dask", "ray"])
    parser.add_argument("job_file")
    parser.add_argument("results_directory", type=Path)
    parser.add_argument("--workers", type=int, default=0, help="number of local workers")
    parser.add_argument("--cpus", type=int, default=1, help="concurrent tasks per local worker")
    parser.add_argument("--work-directory", help="existing parent of the temporary worker directories")
    parser.add_argument("--store-bytes", type=int, default=4 * 2**30, help="Dask and Ray: memory per worker")
    parser.add_argument("--timeout", type=float, default=3600, help="seconds, including cluster startup")
    parser.add_argument("--tune", action="append", default=[], metavar="KEY=JSON", help="overrides DEFAULT_TUNING")
    parser.add_argument("--port", type=int, default=9123, help="TaskVine: manager port")
    parser.add_argument("--external-workers", type=int, default=0, help="TaskVine: workers started separately")
    arguments = parser.parse_args()
    if arguments.external_workers and arguments.peer != "taskvine":
        parser.error("--external-workers requires peer taskvine")
    if arguments.workers + arguments.external_workers < 1:
        parser.error("--workers or --external-workers must be at least 1")
    if not is_isolated():
        return run_in_namespaces(arguments)
    run_job(arguments, Path(arguments.work_directory))
    return 0


if __name__ == "__main__":
    sys.exit(main())
