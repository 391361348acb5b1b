#!/usr/bin/env python3
"""Runs a night on a changing fleet, and prints its makespan over the bound on the capacity that was alive.

By default it starts real processes on loopback, 120 times faster than real time and with objects of 10 to 250 kB, and
verifies the results and the cleanup. That needs root, and TMPDIR=/dev/shm spares the workers one shared disk.
With --simulator, the night has its real durations and sizes.
"""

from __future__ import annotations

import argparse
import re
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from fleet_faults import SCENARIOS, Fault, get_drain_seconds, list_faults
from fleet_pool import PooledFleet
from fleet_processes import SIZE_SCALE, SPEEDUP, Fleet, run_on_processes

BENCH_DIRECTORY = Path(__file__).resolve().parent
SIMULATOR_FIGURES = (
    "state makespan_s repeated_work_share moved_per_written written_gb cross_zone_gb spilled_gb peak_cluster_disk_gb"
    " time_useful time_repeated time_overhead time_data_wait time_tail time_other_idle backup_count"
)


def write_tasks(directory: Path, arguments: argparse.Namespace, *options: object) -> Path:
    default_generator = [
        sys.executable,
        "-B",
        BENCH_DIRECTORY / "generate_night.py",
        "--cohorts",
        10 * arguments.workers,
    ]
    command = [*(arguments.generator or default_generator), "--seed", arguments.seed, *options]
    path = directory / "tasks.jsonl"
    path.write_bytes(subprocess.check_output(list(map(str, command))))
    return path


def run_processes(directory: Path, arguments: argparse.Namespace, faults: list[Fault]) -> dict[str, Any]:
    program = directory / "synthetic_task"
    subprocess.run(["cc", "-O3", "-static", "-o", program, BENCH_DIRECTORY / "synthetic_task.c"], check=True)
    scales = ("--time-scale", 1 / SPEEDUP, "--size-scale", SIZE_SCALE)
    tasks_path = write_tasks(directory, arguments, "--program", program, *scales)
    return run_on_processes(tasks_path, arguments, faults, PooledFleet if arguments.pool else Fleet)


def run_simulator(directory: Path, arguments: argparse.Namespace, faults: list[Fault]) -> dict[str, Any]:
    job_path, fault_path = write_tasks(directory, arguments, "--program", "synthetic_task"), directory / "faults"
    fault_path.write_text("".join(" ".join(map(str, fault)) + "\n" for fault in faults))
    worker_count = max([arguments.workers, *(fault.worker_index + 1 for fault in faults)])
    options = f"--workers {worker_count} --cpus {arguments.cpus} --disk-limit {25 * arguments.cpus}GB"
    options += f" --link-rate 1250MB --chunk-size 16MB --seed {arguments.seed} --timeout-s 60000"
    if arguments.scenario in ("notice", "turnover", "staggered"):
        options += f" --ephemeral --drain-timeout-s {get_drain_seconds(arguments.scenario)}"
    options += " --stated-zones" * any(fault.kind == "zone" for fault in faults) + " --store" * arguments.store
    options += " --speculate" * arguments.speculate
    command = [arguments.simulator, "performance", job_path, "--fault-file", fault_path, *options.split()]
    process = subprocess.run(command, capture_output=True, text=True)
    figures = dict(re.findall(r"(\w+)=(\S+)", process.stdout))
    if figures.get("state") != "finished":
        return {"state": figures.get("state", "unfinished"), "errors": (process.stdout + process.stderr)[-300:]}
    bound_seconds = max(float(figures["alive_bound_s"]), float(figures["critical_path_s"]))
    report = {name: figures[name] for name in SIMULATOR_FIGURES.split() if name in figures}
    return report | {"ratio": round(float(figures["makespan_s"]) / bound_seconds, 3)}


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="scenarios:" + "".join(f"\n  {name:10} {description}" for name, description in SCENARIOS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("scenario", choices=SCENARIOS, metavar="SCENARIO")
    parser.add_argument("--binary", type=Path, default=BENCH_DIRECTORY.parent / "build" / "handoff")
    parser.add_argument("--simulator", help="path of handoff_simulator")
    parser.add_argument(
        "--generator", type=shlex.split, help="a command that takes generate_night.py's --program, --seed and scales"
    )
    parser.add_argument("--workers", type=int, default=30)
    parser.add_argument("--cpus", type=int, default=16)
    parser.add_argument("--store", action="store_true", help="give the job a store")
    parser.add_argument("--speculate", action="store_true", help="give every task speculate = true")
    parser.add_argument("--pool", action="store_true", help="let `handoff pool command` start up to --workers")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--timeout-seconds", type=float, default=480, help="for real processes")
    arguments = parser.parse_args()
    if arguments.pool and (arguments.simulator or arguments.scenario != "steady"):
        parser.error("--pool needs the scenario steady and real processes")
    faults = list_faults(arguments.scenario, arguments.workers, arguments.seed)
    with tempfile.TemporaryDirectory(prefix="fleet-", ignore_cleanup_errors=True) as directory:
        report = (run_simulator if arguments.simulator else run_processes)(Path(directory), arguments, faults)
    print(arguments.scenario, f"seed={arguments.seed}", *(f"{name}={value}" for name, value in report.items()))
    return int(report["state"] != "finished")


if __name__ == "__main__":
    sys.exit(main())
