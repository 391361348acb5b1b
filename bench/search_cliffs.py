#!/usr/bin/env python3
"""Mutates random pipelines and their clusters to maximize the simulated makespan over a reference.

The reference is the fastest of the --compare simulators or, without any, the bound that run_simulations.py uses.
Each search climbs from one random pipeline, and writes its worst job to --output-directory.

  bench/search_cliffs.py --compare "--policy greedy" --searches 16 --steps 100
"""

from __future__ import annotations

import argparse
import functools
import io
import math
import os
import pprint
import random
import statistics
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, fields, replace
from pathlib import Path

from random_pipeline import (
    Pipeline,
    Stage,
    build_nodes,
    count_sample_tasks,
    draw_pipeline,
    draw_stage,
    get_simulator_arguments,
    write_nodes,
)
from simulator import BUILD_DIRECTORY, DEFAULT_PROGRAM, Simulator
from workload import WorkloadWriter

MAX_STAGE_COUNT = 10
SCALED_FIELDS = {
    "sample_count": (1, 100_000),
    "sample_bytes": (1e3, 1e10),
    "task_seconds": (0.1, 30),
    "worker_count": (4, 400),
    "cpu_count": (1, 32),
    "speed_ratio": (1, 2),
    "link_bytes_per_second": (40e6, 1e9),
    "disk_factor": (3, 100),
}


@dataclass(frozen=True)
class Candidate:
    pipeline: Pipeline
    ratio: float  # Infinite if the job fails.
    job: str = ""
    command: str = ""


def mutate_stages(rng: random.Random, stages: list[Stage]) -> None:
    index, new_stage, choice = rng.randrange(len(stages)), draw_stage(rng), rng.random()
    if choice < 0.15 and len(stages) < MAX_STAGE_COUNT:
        stages.insert(index + 1, new_stage)
    elif choice < 0.35 and index > 0:
        del stages[index]
    else:
        name = rng.choice([field.name for field in fields(Stage) if index > 0 or field.name != "kind"])
        stages[index] = replace(stages[index], **{name: getattr(new_stage, name)})


def mutate_pipeline(rng: random.Random, pipeline: Pipeline) -> Pipeline:
    choice, factor = rng.random(), rng.lognormvariate(0, 0.8)
    if choice < 0.5:
        stages = list(pipeline.stages)
        mutate_stages(rng, stages)
        return replace(pipeline, stages=tuple(stages))
    if choice < 0.6:
        return replace(
            pipeline, reference_bytes=tuple(size * rng.choice([1, factor]) for size in pipeline.reference_bytes)
        )
    name, (minimum, maximum) = rng.choice(list(SCALED_FIELDS.items()))
    value = min(max(getattr(pipeline, name) * factor, minimum), maximum)
    return replace(pipeline, **{name: round(value) if name.endswith("_count") else value})


def evaluate_pipeline(pipeline: Pipeline, arguments: argparse.Namespace, seeds: range) -> Candidate:
    """The ratio is that of the means over `seeds`, and 0 for a pipeline that is too large to simulate quickly."""
    if pipeline.sample_count * count_sample_tasks(pipeline.stages) > 2 * arguments.max_tasks:
        return Candidate(pipeline, 0)
    nodes, stream = build_nodes(pipeline), io.StringIO()
    write_nodes(WorkloadWriter("x", stream=stream), nodes)
    job, options = stream.getvalue(), get_simulator_arguments(pipeline, nodes) + arguments.options.split()
    subject = Simulator(DEFAULT_PROGRAM, timeout_seconds=arguments.timeout).make_variant(arguments.simulator)
    runs = [subject.run_job(job, [*options, "--seed", str(seed)]) for seed in seeds]
    if failure := next((run for run in runs if run.error), None):
        return Candidate(
            pipeline, 0 if failure.has_timed_out else math.inf, job, f"{failure.command}  # {failure.error}"
        )
    means = [statistics.mean(run.bound_seconds if run.is_compute_limited else run.remote_bound_seconds for run in runs)]
    if arguments.compare:
        means = []
        for simulator in map(subject.make_variant, arguments.compare):
            others = [simulator.run_job(job, [*options, "--seed", str(seed)]) for seed in seeds]
            means.append(statistics.mean(math.inf if run.error else run.makespan_seconds for run in others))
    return Candidate(pipeline, statistics.mean(run.makespan_seconds for run in runs) / min(means), job, runs[0].command)


def search_from_seed(arguments: argparse.Namespace, seed: int) -> Candidate:
    rng = random.Random(seed)
    worst = evaluate_pipeline(draw_pipeline(seed, arguments.max_tasks), arguments, range(1, 2))
    for _ in range(arguments.steps):
        if worst.ratio == math.inf:
            return worst
        candidate = evaluate_pipeline(mutate_pipeline(rng, worst.pipeline), arguments, range(1, 2))
        worst = candidate if candidate.ratio >= worst.ratio else worst
    # The search has selected for bad luck with its one seed, so other seeds judge the result.
    return worst if worst.ratio == math.inf else evaluate_pipeline(worst.pipeline, arguments, range(2, 7))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--simulator", default="", metavar="'[PROGRAM] [OPTION]...'", help="default: build/handoff_simulator")
    add("--compare", action="append", default=[], metavar="'[PROGRAM] [OPTION]...'", help="a reference simulator")
    add("--options", default="", help="further simulator options for every run")
    add("--searches", type=int, default=16)
    add("--steps", type=int, default=100, help="mutations per search")
    add("--first-seed", type=int, default=1)
    add("--max-tasks", type=int, default=1500)
    add("--timeout", type=float, default=10, metavar="SECONDS", help="real time after which a mutation is dropped")
    add("--processes", type=int, default=len(os.sched_getaffinity(0)))
    add("--output-directory", type=Path, default=BUILD_DIRECTORY / "cliffs")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.searches)
    with ProcessPoolExecutor(arguments.processes) as executor:
        candidates = list(executor.map(functools.partial(search_from_seed, arguments), seeds))
    for seed, candidate in sorted(zip(seeds, candidates, strict=True), key=lambda pair: -pair[1].ratio):
        path = arguments.output_directory / f"{seed}.jsonl"
        path.write_text(candidate.job)
        path.with_suffix(".txt").write_text(pprint.pformat(candidate.pipeline, width=240) + "\n")
        stages = ",".join(stage.kind for stage in candidate.pipeline.stages)
        print(f"{candidate.ratio:5.2f} {stages}: {candidate.command.replace('job.jsonl', str(path))}")


if __name__ == "__main__":
    main()
