#!/usr/bin/env python3
"""Runs a named workload on handoff or its peers, verifies the results and prints the measurements.

Each --system is a name followed by KEY=VALUE settings. Several systems run alternately:

  --system "handoff binary=old/handoff scheduler='OPTIONS' worker='--no-sync'"
  --system "taskvine python=ENVIRONMENT/bin/python worker-source-max-transfers=1"
"""

from __future__ import annotations

import argparse
import json
import os
import pickle
import shlex
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from generate_workload import WORKLOADS, build_parser, generate_lines, order_lines
from isolation import make_isolated_command
from lower_bound import JobModel, TaskCosts, measure_task_costs
from metrics import measure_broadcast_delays
from peer_tuning import get_peer_tuning
from systems import BENCH_DIRECTORY, HANDOFF_SETTINGS
from testbed import Measurements, RunOptions
from verify_results import find_wrong_results

# Measurement name: (label, divisor, decimal places).
COLUMNS = {
    "seconds": ("makespan_s", 1, 2),
    "bound_ratio": ("makespan/bound", 1, 2),
    "bytes_moved_per_byte": ("moved/written", 1, 3),
    "max_peak_disk_bytes": ("peak_disk_MB", 1e6, 0),
    "max_bytes_sent": ("max_sent_MB", 1e6, 0),
    "max_copies_sent": ("max_copies_sent", 1, 2),
    "broadcast_seconds": ("last_worker_s", 1, 2),
    "broadcast_worker_count": ("workers_reached", 1, 0),
    "scheduler_cpu_seconds_per_task": ("scheduler_us/task", 1e-6, 0),
    "scheduler_rss_bytes": ("scheduler_MB", 1e6, 0),
    "kill_count": ("kills", 1, 0),
    "rerun_count": ("reruns", 1, 0),
}


def parse_system(text: str) -> tuple[str, dict[str, str]]:
    name, *items = shlex.split(text) or [""]
    settings = {key: value for key, _, value in (item.partition("=") for item in items)}
    if name not in ("handoff", "taskvine", "dask", "ray"):
        raise ValueError(f"unknown system {name!r}, expected handoff, taskvine, dask or ray")
    if name != "handoff":
        return name, {"python": os.environ.get("PEERS_PYTHON", sys.executable)} | settings
    if unknown_keys := settings.keys() - HANDOFF_SETTINGS:
        raise ValueError(f"unknown handoff settings {sorted(unknown_keys)}, expected {sorted(HANDOFF_SETTINGS)}")
    return name, settings


def parse_arguments() -> argparse.Namespace:
    parser = build_parser(__doc__)
    add = parser.add_argument
    add("--system", action="append", dest="systems", metavar="SYSTEM", help="repeatable (default: handoff)")
    add("--repeats", type=int, default=1, help="runs per system; each repeat uses the next seed")
    add("--cpus", type=int, help="CPUs per worker (default: the workload's, mostly 1)")
    add("--link-rate", type=float, default=0, metavar="MB/S", help="one network namespace per worker, such as 100")
    add("--slow-link-rate", type=float, metavar="MB/S", help="the link rate of one worker")
    add("--slow-worker", type=float, default=1, metavar="FACTOR", help="tasks take this much longer on one worker")
    add("--kill-interval", type=float, default=0, metavar="SECONDS", help="replaces a random worker this often")
    add("--disk-limit", type=float, metavar="MB", help="per handoff worker; 0 for none (default: the workload's)")
    add("--timeout", type=float, default=300, metavar="SECONDS", help="per run (default: 300)")
    add("--directory", help="parent of the temporary directories")
    add("--keep-logs", action="store_true", help="keeps the logs of successful runs too")
    add("--json", action="store_true", help="prints one JSON object per run")
    arguments = parser.parse_args()
    arguments.systems = arguments.systems or ["handoff"]
    arguments.cpus = arguments.cpus or WORKLOADS[arguments.workload].cpu_count
    try:
        names = {parse_system(text)[0] for text in arguments.systems}
    except ValueError as error:
        parser.error(str(error))
    if min(arguments.workers, arguments.repeats) < 1:
        parser.error("--workers and --repeats must be at least 1")
    if arguments.slow_link_rate and not arguments.link_rate:
        parser.error("--slow-link-rate requires --link-rate")
    if names & {"dask", "ray"} and (arguments.link_rate or arguments.kill_interval or arguments.slow_worker != 1):
        parser.error("--link-rate, --kill-interval and --slow-worker require system handoff or taskvine")
    return arguments


def describe_job(arguments: argparse.Namespace, model: JobModel, costs: TaskCosts) -> Measurements:
    slot_count, core_count = arguments.workers * arguments.cpus, len(os.sched_getaffinity(0))
    path_seconds, work_seconds = model.compute_task_bounds(costs, slot_count, core_count)
    total_rate = arguments.workers * arguments.link_rate * 1e6
    link_seconds = model.compute_unavoidable_bytes(arguments.workers) / total_rate if total_rate else 0
    turnover = WORKLOADS[arguments.workload].disk_turnover
    default_limit_bytes = model.bytes_written / turnover / arguments.workers if turnover else 0
    return {
        "task_count": len(model.tasks),
        "bytes_written": model.bytes_written,
        "disk_limit_bytes": int(default_limit_bytes if arguments.disk_limit is None else arguments.disk_limit * 1e6),
        "lower_bound_seconds": max(path_seconds, work_seconds, link_seconds),
        "critical_path_seconds": path_seconds,
        "task_work_seconds": work_seconds,
        "link_seconds": link_seconds,
        "block_bytes_per_byte": model.compute_block_placement_bytes(arguments.workers) / model.bytes_written,
    }


def run_system(arguments: argparse.Namespace, text: str, job: Measurements, directory: Path) -> Measurements:
    """Runs the job in the parent of `directory` once, in a child process."""
    system, settings = parse_system(text)
    link_rates, slowdowns = [arguments.link_rate * 1e6] * arguments.workers, [1.0] * arguments.workers
    slow_index = arguments.workers // 2
    link_rates[slow_index] = (arguments.slow_link_rate or arguments.link_rate) * 1e6
    slowdowns[slow_index] = arguments.slow_worker
    options = RunOptions(
        system=system,
        settings=get_peer_tuning(system, arguments.workload) | settings,
        directory=directory,
        job_file=directory.parent / "job.jsonl",
        worker_count=arguments.workers,
        cpu_count=arguments.cpus,
        link_rates=link_rates if arguments.link_rate else [],
        slowdowns=slowdowns,
        disk_limit_bytes=job["disk_limit_bytes"],
        kill_interval_seconds=arguments.kill_interval,
        timeout_seconds=arguments.timeout,
        seed=job["seed"],
    )
    script = str(BENCH_DIRECTORY / "systems.py")
    needs_namespaces = system != "handoff" or arguments.link_rate
    command = make_isolated_command(system, [script]) if needs_namespaces else [sys.executable, script]
    process = subprocess.run(command, input=pickle.dumps(options), stdout=subprocess.PIPE)
    if process.returncode:
        return {"error": f"systems.py exited with code {process.returncode}"}
    return dict(json.loads(process.stdout))


def evaluate_run(run: Measurements, model: JobModel, directory: Path) -> Measurements:
    """Verifies the results of a finished run and returns its derived measurements."""
    wrong_paths, _ = find_wrong_results(model.tasks, directory / "results")
    if wrong_paths:
        return {"error": f"{len(wrong_paths)} results are missing or wrong, such as {wrong_paths[0]}"}
    derived = {
        "bound_ratio": run["seconds"] / run["lower_bound_seconds"],
        "bytes_moved_per_byte": run["bytes_moved"] / model.bytes_written,
        "max_peak_disk_bytes": max(run["peak_disk_bytes"]),
        "scheduler_cpu_seconds_per_task": run["scheduler_cpu_seconds"] / len(model.tasks),
    }
    if WORKLOADS[run["workload"]].is_broadcast and "max_bytes_sent" in run:
        delays = measure_broadcast_delays(directory.parent / "task-logs")
        derived |= {"broadcast_seconds": max(delays), "broadcast_worker_count": len(delays)}
        derived["max_copies_sent"] = run["max_bytes_sent"] / max(model.object_bytes.values())
    return derived


def format_job(job: Measurements) -> str:
    text = (
        "{workload} seed={seed}: {task_count} tasks write {gigabytes:.2f} GB; lower bound {lower_bound_seconds:.2f} s"
        " (path {critical_path_seconds:.2f}, work {task_work_seconds:.2f}, links {link_seconds:.2f});"
        " block placement moves {block_bytes_per_byte:.3f}/byte"
    ).format(**job, gigabytes=job["bytes_written"] / 1e9)
    return text + (f"; disk limit {job['disk_limit_bytes'] / 1e6:.0f} MB" if job["disk_limit_bytes"] else "")


def format_run(run: Measurements) -> str:
    if "error" in run:
        return f"  {run['system']}: FAILED: {run['error']}"
    cells = [f"{label}={run[key] / unit:.{digits}f}" for key, (label, unit, digits) in COLUMNS.items() if key in run]
    return f"  {run['system']}: verified {' '.join(cells)}"


def run_seed(arguments: argparse.Namespace, seed: int, root: Path, costs: TaskCosts) -> list[Measurements]:
    """Generates the job for `seed` and runs it on each system in turn."""
    workload, log_directory = WORKLOADS[arguments.workload], root / "task-logs"
    has_task_logs = workload.is_broadcast or arguments.keep_logs
    lines = generate_lines(arguments, seed, str(root / "synthetic_task"), str(log_directory) if has_task_logs else None)
    (root / "job.jsonl").write_text("".join(order_lines(workload, seed, lines)))
    model = JobModel([json.loads(line) for line in lines])
    job = {"workload": arguments.workload, "seed": seed} | describe_job(arguments, model, costs)
    if not arguments.json:
        print(format_job(job), flush=True)
    runs = []
    for text in arguments.systems:
        directory = root / "run"
        directory.mkdir()
        log_directory.mkdir()
        run = job | {"system": text} | run_system(arguments, text, job, directory)
        if "error" not in run:
            run |= evaluate_run(run, model, directory)
        shutil.rmtree(directory / "workers", ignore_errors=True)
        log_directory.rename(directory / log_directory.name)
        if "error" in run or arguments.keep_logs:
            shutil.copy(root / "job.jsonl", directory)
            kept_directory = directory.rename(tempfile.mkdtemp(prefix="benchmark-logs-", dir=root.parent))
            print(f"  logs: {kept_directory}", file=sys.stderr)
        else:
            shutil.rmtree(directory)
        print(json.dumps(run) if arguments.json else format_run(run), flush=True)
        runs.append(run)
    return runs


def print_summary(runs: list[Measurements]) -> None:
    makespans = defaultdict(list)
    for run in runs:
        makespans[run["system"]].append(float("inf") if "error" in run else run["seconds"])
    first_median = statistics.median(makespans[runs[0]["system"]])
    for system, seconds in makespans.items():
        median, values = statistics.median(seconds), ", ".join(f"{value:.2f}" for value in seconds)
        print(f"{system}: median {median:.2f} s ({values}), {median / first_median:.2f} times the first system's")


def main() -> int:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=arguments.directory) as root_name:
        root = Path(root_name).resolve()
        program = root / "synthetic_task"
        subprocess.run(["cc", "-O3", "-static", "-o", program, BENCH_DIRECTORY / "synthetic_task.c"], check=True)
        costs = measure_task_costs(program, root)
        seeds = range(arguments.seed, arguments.seed + arguments.repeats)
        runs = [run for seed in seeds for run in run_seed(arguments, seed, root, costs)]
    if len(runs) > 1 and not arguments.json:
        print_summary(runs)
    return int(any("error" in run for run in runs))


if __name__ == "__main__":
    sys.exit(main())
