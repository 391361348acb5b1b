#!/usr/bin/env python3
"""Runs suites of jobs in the simulator, and prints ratios and the worst cases with the commands that repeat them.

  bench/run_simulations.py --quick
  bench/run_simulations.py random traces --traces DIRECTORY --compare "greedy=--policy greedy" --compare old=PROGRAM

Exits with 1 if a run of --simulator fails. docs/simulator.md defines the figures of one run.

Suites:
  random        Pipelines of generate_pipeline.py, each on its own cluster of 4 to 400 workers with 1 to 32 CPUs.
  traces        Each WfFormat file in --traces, such as those of github.com/wfcommons/WfInstances, on three
                clusters.
  references    generate_two_references.py, with and without its flag, at 40 and 100 MB/s.
  standard      joint, compute, independent, shuffle, control and fleet, with and without machine costs.
  zones         The same without control, on the presets with zones, and fleet on two sites with 1 Gbit/s between
                them.
  shapes        The other workloads of generate_workload.py.
  losses        joint with 2 of 16 workers killed or silent, at four times.
  slow          Three campaigns with one slow worker or link, from the start or the middle.
  disks         Several jobs, or one job with losses, on disks that it nearly fills.
  admission     Random pipelines on the smallest disks with which they must not fail.
  full          The full campaign, also with 16% of the workers and the scheduler lost.
  fleet         Eight hours with real object sizes, with 2% of the workers lost per hour or a tenth at once.

Each ratio is the makespan over:
  bound         (work_bound_s + critical_path_s) * mean_slowdown, where compute is the limit: remote_link_s is at
                most that bound, and transfers lengthen the critical path by at most a quarter of it.
  remote-bound  In the other cases, that bound plus those two times. A policy that ignores locality gets about 1.
  work          work_bound_s.
  no-faults     The run without faults: in losses and slow without the affected workers, and in fleet on the
                remaining capacity. The worst seed counts.
  NAME          That of the simulator with this name in --compare, as means over the seeds.
"""

from __future__ import annotations

import argparse
import math
import os
import re
import shlex
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from simulation_cases import SUITES, Case
from simulator import BUILD_DIRECTORY, DEFAULT_PROGRAM, Run, Simulator

BENCH_DIRECTORY = Path(__file__).resolve().parent
DEFAULT_SUITES = ["random", "traces", "references", "standard", "shapes"]
SUBJECT = "subject"
LISTED_FIGURES = [
    "makespan_s",
    "moved_per_written",
    "half_idle_share",
    "wait_p99_s",
    "repeated_work_share",
    "scheduler_cpu_s",
]
MAX_LISTED_CASES = 24  # A larger suite prints only its summary.


@dataclass
class Result:
    case: Case
    runs: dict[str, list[Run]] = field(default_factory=dict)  # By simulator, one per seed.
    fault_ratios: list[float] = field(default_factory=list)  # Of the subject, one per seed.

    def find_failure(self, name: str) -> Run | None:
        return next((run for run in self.runs[name] if run.error), None)

    def get_mean(self, figure: str, name: str = SUBJECT) -> float:
        return statistics.mean(run.figures.get(figure, math.nan) for run in self.runs[name])

    def compute_ratios(self) -> dict[str, float]:
        """Returns the subject's makespan over each reference that applies."""
        if self.find_failure(SUBJECT):
            return {}
        runs, makespan_seconds, ratios = self.runs[SUBJECT], self.get_mean("makespan_s"), {}
        if self.fault_ratios:
            ratios["no-faults"] = max(self.fault_ratios)
        elif self.case.name.startswith("two-references"):
            ratios["work"] = makespan_seconds / self.get_mean("work_bound_s")
        elif runs[0].is_compute_limited:
            ratios["bound"] = statistics.mean(run.makespan_seconds / run.bound_seconds for run in runs)
        else:
            ratios["remote-bound"] = statistics.mean(run.makespan_seconds / run.remote_bound_seconds for run in runs)
        for name in self.runs:
            if name != SUBJECT and not self.find_failure(name):
                ratios[name] = makespan_seconds / self.get_mean("makespan_s", name)
        return ratios

    def format_command(self, run: Run | None = None) -> str:
        run = run or max(self.runs[SUBJECT], key=lambda run: run.makespan_seconds)
        return f"{os.path.relpath(BENCH_DIRECTORY)}/{self.case.generator} --program x > job.jsonl && {run.command}"


def run_with_faults(
    simulator: Simulator, case: Case, job: str, options: list[str], needs_ratio: bool
) -> tuple[Run, float]:
    """Returns the run with faults and its makespan over the baseline's, or else the first run that failed."""
    baseline = simulator.run_job(job, options)
    if baseline.error:
        return baseline, math.nan
    faults = re.sub(r"([\d.]+)T\b", lambda match: f"{float(match[1]) * baseline.makespan_seconds:.3f}", case.faults)
    run = simulator.run_job(job, options + faults.split())
    if case.baseline and needs_ratio:
        baseline = simulator.run_job(job, options + case.baseline.split())
    if run.error or baseline.error:
        return (run if run.error else baseline), math.nan
    capacity_share = run.figures["available_cpu_share"] if case.baseline is None else 1
    return run, run.makespan_seconds * capacity_share / baseline.makespan_seconds


def run_case(case: Case, simulators: dict[str, Simulator], arguments: argparse.Namespace) -> Result:
    script, *script_arguments = case.generator.split()
    command = [sys.executable, str(BENCH_DIRECTORY / script), *script_arguments, "--program", "x"]
    generated = subprocess.run(command, capture_output=True, text=True, check=True)
    job, result = generated.stdout, Result(case)
    for seed in range(1, arguments.seeds + 1) if case.seed is None else [case.seed]:
        options = shlex.split(f"{generated.stderr} {case.options} {arguments.options} --seed {seed}")
        for name, simulator in simulators.items():
            if case.faults:
                run, ratio = run_with_faults(simulator, case, job, options, name == SUBJECT)
                result.fault_ratios += [ratio] if name == SUBJECT else []
            else:
                run = simulator.run_job(job, options)
            result.runs.setdefault(name, []).append(run)
    return result


def print_cases(results: list[Result]) -> None:
    for result in results:
        figures = " ".join(f"{figure}={result.get_mean(figure):<7.3f}" for figure in LISTED_FIGURES)
        ratios = " ".join(f"/{name}={ratio:.2f}" for name, ratio in result.compute_ratios().items())
        print(f"  {result.case.name:28} {figures} {ratios}")


def print_summary(results: list[Result], worst_count: int) -> None:
    ratios = [(result, result.compute_ratios()) for result in results]
    for name in dict.fromkeys(name for _, case_ratios in ratios for name in case_ratios):
        rows = sorted(((values[name], result) for result, values in ratios if name in values), key=lambda row: row[0])
        values = [ratio for ratio, _ in rows]
        counts = " ".join(f"over_{limit}={sum(value > limit for value in values)}" for limit in (1.1, 1.25, 1.3))
        print(
            f"  makespan/{name}: count={len(values)} geometric_mean={statistics.geometric_mean(values):.3f} "
            f"min={values[0]:.2f} p95={values[math.ceil(0.95 * len(values)) - 1]:.2f} max={values[-1]:.2f} {counts}"
        )
        for ratio, result in rows[::-1][:worst_count]:
            print(f"    {ratio:5.2f} {result.case.name}: {result.format_command()}")
    for name in results[0].runs:
        failures = [(result, run) for result in results if (run := result.find_failure(name))]
        if failures:
            space_count = sum("does not fit" in run.error for _, run in failures)
            print(f"  FAILED with {name}: {len(failures)} of {len(results)} cases, {space_count} for disk space")
        for result, run in failures[: worst_count if name == SUBJECT else 0]:
            print(f"    {result.case.name}: {run.error[:200]}\n      {result.format_command(run)}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("suites", nargs="*", metavar="SUITE", help=f"of {' '.join(SUITES)} (default: {' '.join(DEFAULT_SUITES)})")
    add("--quick", action="store_true", help="fewer and smaller cases, with one seed each")
    add("--simulator", default="", metavar="'[PROGRAM] [OPTION]...'", help="default: build/handoff_simulator")
    add("--compare", action="append", default=[], metavar="'NAME=[PROGRAM] [OPTION]...'", help="another simulator")
    add("--options", default="", help="further simulator options for every run; write --options='--name value'")
    add("--traces", type=Path, metavar="DIRECTORY", help="WfFormat files for the suite `traces`")
    add("--count", type=int, help="random pipelines (default: 1000; quick: 100)")
    add("--max-tasks", type=int, help="per random pipeline (default: 20000; quick: 3000)")
    add("--first-seed", type=int, default=1, help="of the generators")
    add("--seeds", type=int, help="simulator seeds per case (default: 5; quick: 1)")
    add("--workers", type=int, help="in the suites `full` and `fleet` (default: 400; quick: 25)")
    add("--filter", default="", metavar="REGEX", help="run only the cases with such a name")
    add("--worst", type=int, default=3, help="cases to print per ratio (default: 3)")
    add("--list", action="store_true", help="print every case of large suites too")
    add("--processes", type=int, default=len(os.sched_getaffinity(0)))
    add("--timeout", type=float, default=3600, metavar="SECONDS", help="real time per run")
    add("--cache-directory", type=Path, default=BUILD_DIRECTORY / "simulations", help="keeps the output of each run")
    arguments = parser.parse_args()
    if unknown_suites := set(arguments.suites) - set(SUITES):
        parser.error(f"unknown suites: {' '.join(sorted(unknown_suites))}")
    for name, (default, quick) in {
        "count": (1000, 100),
        "max_tasks": (20000, 3000),
        "seeds": (5, 1),
        "workers": (400, 25),
    }.items():
        setattr(arguments, name, getattr(arguments, name) or (quick if arguments.quick else default))
    return arguments


def main() -> int:
    arguments = parse_arguments()
    arguments.cache_directory.mkdir(parents=True, exist_ok=True)
    subject = Simulator(DEFAULT_PROGRAM, (), arguments.cache_directory, arguments.timeout).make_variant(
        arguments.simulator
    )
    simulators = {SUBJECT: subject}
    for name, _, text in (comparison.partition("=") for comparison in arguments.compare):
        simulators[name] = subject.make_variant(text)
    has_failure = False
    with ThreadPoolExecutor(arguments.processes) as executor:
        futures = {
            suite: [
                executor.submit(run_case, case, simulators, arguments)
                for case in SUITES[suite](arguments)
                if re.search(arguments.filter, case.name)
            ]
            for suite in arguments.suites or DEFAULT_SUITES
        }
        for suite, suite_futures in futures.items():
            results = [future.result() for future in suite_futures]
            print(f"{suite}: {len(results)} cases")
            if arguments.list or len(results) <= MAX_LISTED_CASES:
                print_cases(results)
            if results:
                print_summary(results, arguments.worst)
            has_failure |= any(result.find_failure(SUBJECT) for result in results)
            sys.stdout.flush()
    return int(has_failure)


if __name__ == "__main__":
    sys.exit(main())
