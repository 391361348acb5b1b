#!/usr/bin/env python3
"""Prints a named workload as a JSON Lines job."""

from __future__ import annotations

import argparse
import io
import math
import random
import sys
from collections.abc import Callable
from dataclasses import dataclass

import generate_campaign
import shapes
from workload import WorkloadWriter

# The last argument is the number of workers that the graph is sized for.
WriteFunction = Callable[[WorkloadWriter, random.Random, int], None]
DEFAULT_WORKER_COUNT = 16


@dataclass(frozen=True)
class Workload:
    description: str
    write: WriteFunction
    size_scale: float = 1  # The default of --size-scale.
    cpu_count: int = 1  # The default number of CPUs per worker.
    grows_with_workers: bool = True
    has_random_order: bool = False
    disk_turnover: float = 0  # If non-zero, the default disk limits add up to the bytes written divided by this.
    is_broadcast: bool = False


def make_campaign(get_options: Callable[[int], str]) -> WriteFunction:
    def write(writer: WorkloadWriter, rng: random.Random, width: int) -> None:
        options = ["--program", writer.program, *get_options(width).split()]
        generate_campaign.write_campaign(writer, rng, generate_campaign.build_parser().parse_args(options))

    return write


def make_broadcast(megabytes: int) -> Workload:
    def write(writer: WorkloadWriter, _: random.Random, width: int) -> None:
        shapes.write_broadcast(writer, megabytes * shapes.MB, 5000 * width // DEFAULT_WORKER_COUNT)

    description = f"one object of {megabytes} MB that 5,000 tasks read"
    return Workload(description, write, grows_with_workers=False, is_broadcast=True)


def get_shuffle_options(width: int) -> str:
    return f"--cohorts 1 --aligners {round(16 * math.sqrt(width))} --regions {round(12 * math.sqrt(width))}"


def get_control_options(width: int) -> str:
    return f"--cohorts {100 * width // DEFAULT_WORKER_COUNT} --min-bytes 1000 --max-bytes 20000 --panel-bytes 1000000"


def get_fleet_options(width: int) -> str:
    sizes = "--min-bytes 20000000 --max-bytes 500000000 --panel-bytes 500000000"
    return f"--cohorts {width} --batch-size 4 --aligners 8 --regions 8 {sizes}"


write_joint = make_campaign(lambda width: f"--cohorts {2 * width} --batch-size 8")
write_full = make_campaign(lambda width: f"--cohorts {25 * width // 2} --outputs-per-region 2 --batch-size 25")
WORKLOADS = {
    "joint": Workload("campaign with joint calling in batches of 8 cohorts", write_joint, 0.25),
    "compute": Workload(
        "joint, with tasks that also sleep for about 400 ms",
        make_campaign(lambda width: f"--cohorts {2 * width} --batch-size 8 --sleep-ms 400"),
        0.25,
    ),
    "independent": Workload(
        "campaign whose cohorts share only the panel", make_campaign(lambda width: f"--cohorts {2 * width}"), 0.25
    ),
    "shuffle": Workload("one wide cohort: all to all", make_campaign(get_shuffle_options), 0.25),
    "control": Workload(
        "4,001 tasks with outputs of 1 to 20 kB", make_campaign(get_control_options), 1, 2, grows_with_workers=False
    ),
    "fleet": Workload(
        "joint calling with objects of 20 to 500 MB; 12 GB per worker", make_campaign(get_fleet_options), 0.05, 8
    ),
    "full": Workload("500 tasks and 4,700 objects per worker, in batches of 25 cohorts", write_full, 0.015),
    "broadcast": make_broadcast(20),
    "broadcast-large": make_broadcast(500),
    "disk-limited": Workload(
        "campaign that writes 10 times the sum of the disk limits; a batch fits on two workers",
        make_campaign(lambda width: f"--cohorts {24 * width} --batch-size 4"),
        0.03,
        disk_turnover=10,
    ),
    "tight-disks": Workload(
        "as disk-limited, but a batch needs the disks of seven workers",
        make_campaign(lambda width: f"--cohorts {6 * width} --batch-size 4"),
        0.1,
        disk_turnover=10,
    ),
    "random-order": Workload("joint, with its lines in random order", write_joint, 0.25, has_random_order=True),
    "chains": Workload("deep chains of unequal length", shapes.write_chains),
    "splits": Workload("splits into 500 chunks", shapes.write_splits),
    "barriers": Workload("iterations that each end in a global barrier", shapes.write_barriers),
    "hot-objects": Workload("48 shared objects of skewed popularity", shapes.write_hot_objects),
    "stragglers": Workload("heavy-tailed task durations", shapes.write_stragglers),
    "mixed-cpus": Workload("tasks of 1 to 4 CPUs", shapes.write_mixed_cpus, cpu_count=4),
    "stencil": Workload("a ring of cells that exchange boundaries", shapes.write_stencil),
    "large-objects": Workload("binary reduction of objects of 20 to 500 MB", shapes.write_reduction_tree),
}


def build_parser(description: str | None) -> argparse.ArgumentParser:
    """Returns a parser with the arguments that generate_lines reads."""
    listing = "".join(f"\n  {name:16} {workload.description}" for name, workload in WORKLOADS.items())
    parser = argparse.ArgumentParser(
        description=description, epilog=f"workloads:{listing}", formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("workload", choices=WORKLOADS, metavar="WORKLOAD")
    parser.add_argument("--workers", type=int, default=DEFAULT_WORKER_COUNT, help="number of workers (default: 16)")
    parser.add_argument("--scale", type=float, default=1, help="factor on the size of the graph")
    parser.add_argument("--size-scale", type=float, help="factor on object sizes; 1 gives campaigns 1 to 20 MB")
    parser.add_argument("--seed", type=int, default=1)
    return parser


def generate_lines(arguments: argparse.Namespace, seed: int, program: str, log_directory: str | None) -> list[str]:
    """Returns the job's lines in the generator's order."""
    workload, stream = WORKLOADS[arguments.workload], io.StringIO()
    writer = WorkloadWriter(program, None, stream, arguments.size_scale or workload.size_scale, log_directory)
    width = arguments.scale * (arguments.workers if workload.grows_with_workers else DEFAULT_WORKER_COUNT)
    workload.write(writer, random.Random(seed), max(1, round(width)))
    return stream.getvalue().splitlines(keepends=True)


def order_lines(workload: Workload, seed: int, lines: list[str]) -> list[str]:
    """Returns `lines` in the order of the job file."""
    return random.Random(seed).sample(lines, len(lines)) if workload.has_random_order else lines


def main() -> None:
    parser = build_parser(__doc__)
    parser.add_argument("--program", required=True, help="absolute path of synthetic_task on the workers")
    parser.add_argument("--log-directory", help="existing directory in which tasks log to one file per worker")
    arguments = parser.parse_args()
    lines = generate_lines(arguments, arguments.seed, arguments.program, arguments.log_directory)
    sys.stdout.writelines(order_lines(WORKLOADS[arguments.workload], arguments.seed, lines))


if __name__ == "__main__":
    main()
