#!/usr/bin/env python3
"""Runs a JSON Lines job on TaskVine, Dask or Ray and prints its measurements as one JSON line.

The cluster runs in a new network namespace that has only loopback (except with --external-workers)
and in a new PID namespace, whose exit terminates every process of the cluster.
"""

from __future__ import annotations

import argparse
import importlib
import json
import multiprocessing
import os
import signal
import sys
import tempfile
import time
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path

import psutil
from common import ClusterOptions

MODULE_DIRECTORY = Path(__file__).resolve().parent
sys.path.append(str(MODULE_DIRECTORY.parent))
from workload import read_tasks

SAMPLE_INTERVAL_SECONDS = 0.2
# Set to the work directory in the process that runs inside the namespaces.
ISOLATED_DIRECTORY_VARIABLE = "PEER_ISOLATED_DIRECTORY"


def measure_disk_bytes(root: Path) -> int:
    """Returns the total file size under `root`, counting hard links once."""
    sizes: dict[int, int] = {}
    for directory, _, names in os.walk(root):
        for name in names:
            with suppress(OSError):
                status = os.lstat(f"{directory}/{name}")
                sizes[status.st_ino] = status.st_size
    return sum(sizes.values())


def sample_peaks(workers_directory: Path, scheduler_pids: list[int], connection: Connection) -> None:
    """Samples until `connection` is readable, then sends the maximum of each metric."""
    peaks: dict[str, int] = {}
    connection.send("ready")
    while True:
        scheduler_bytes, worker_bytes = 0, psutil.disk_usage("/dev/shm").used
        for process in psutil.process_iter():
            with suppress(psutil.Error):
                memory = process.memory_info()
                if process.pid in scheduler_pids:
                    scheduler_bytes += memory.rss
                elif process.pid != os.getpid():
                    worker_bytes += memory.rss - memory.shared
        sample = {
            "peak_worker_disk_bytes": measure_disk_bytes(workers_directory),
            "peak_worker_memory_bytes": worker_bytes,
            "peak_scheduler_rss_bytes": scheduler_bytes,
        }
        peaks = {name: max(value, peaks.get(name, 0)) for name, value in sample.items()}
        if connection.poll(SAMPLE_INTERVAL_SECONDS):
            return connection.send(peaks)


def get_cpu_seconds(pids: list[int]) -> float:
    return sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids)


def run_benchmark(arguments: argparse.Namespace, work_directory: Path) -> None:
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
        # The sampler is a separate process, so that its CPU time is not charged to the scheduler.
        connection, sampler_connection = multiprocessing.Pipe()
        sampler_arguments = (work_directory / "workers", scheduler_pids, sampler_connection)
        multiprocessing.get_context("spawn").Process(target=sample_peaks, args=sampler_arguments, daemon=True).start()
        connection.recv()
        start_cpu_seconds, start_time = get_cpu_seconds(scheduler_pids), time.monotonic()
        cluster.run_job(tasks, arguments.results_directory.resolve())
        seconds = time.monotonic() - start_time
        cpu_seconds = get_cpu_seconds(scheduler_pids) - start_cpu_seconds
        connection.send("stop")
        report = {
            "peer": arguments.peer,
            "task_count": len(tasks),
            "worker_count": arguments.workers + arguments.external_workers,
            "cpus_per_worker": arguments.cpus,
            "tuning_overrides": tuning,
            "seconds": round(seconds, 2),
            "tasks_per_second": round(len(tasks) / seconds, 1),
            "scheduler_cpu_seconds": round(cpu_seconds, 2),
        } | connection.recv()
        if arguments.external_workers:
            report |= {"peak_worker_disk_bytes": None, "peak_worker_memory_bytes": None}
        (work_directory / "report.json").write_text(json.dumps(report))


def run_in_namespaces(arguments: argparse.Namespace) -> int:
    """Runs this script again inside the namespaces and prints its report."""
    command = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    setup_script = "mount -t tmpfs tmpfs /dev/shm"
    if os.geteuid() != 0:
        command.append("--map-root-user")
    if not arguments.external_workers:
        # Neither name causes a DNS query: TaskVine skips the lookup of a name that ends in ".local".
        host_name = "localhost.local" if arguments.peer == "taskvine" else "localhost"
        command += ["--net", "--uts"]
        setup_script += f" && ip link set lo up && hostname {host_name}"
    command += ["sh", "-c", f'{setup_script} && "$@"; exit $?', "sh", sys.executable, *sys.argv]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="peer-", dir=arguments.work_directory) as work_directory:
        environment = os.environ | {
            ISOLATED_DIRECTORY_VARIABLE: os.path.abspath(work_directory),
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}:/usr/sbin",
            "PYTHONPATH": str(MODULE_DIRECTORY),
            "PYTHONDONTWRITEBYTECODE": "1",
            "OMP_NUM_THREADS": "1",
        }
        process = psutil.Popen(command, env=environment, stdout=sys.stderr)
        try:
            exit_code = process.wait(arguments.timeout)
        except (psutil.TimeoutExpired, KeyboardInterrupt) as error:
            # unshare exits after every process in the PID namespace has exited.
            for init_process in process.children():
                init_process.kill()
            process.wait()
            raise SystemExit(f"{arguments.peer} stopped before completion: {error!r}") from None
        if exit_code == 0:
            print(Path(work_directory, "report.json").read_text())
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
    if ISOLATED_DIRECTORY_VARIABLE not in os.environ:
        return run_in_namespaces(arguments)
    run_benchmark(arguments, Path(os.environ[ISOLATED_DIRECTORY_VARIABLE]))
    return 0


if __name__ == "__main__":
    sys.exit(main())
