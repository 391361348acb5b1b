"""The suites of run_simulations.py. A case is a job, a cluster and, in some suites, faults."""

from __future__ import annotations

import argparse
import itertools
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace

from generate_workload import WORKLOADS

STANDARD_WORKLOADS = ("joint", "compute", "independent", "shuffle", "control", "fleet", "full")
DISK_LIMITS = {"disk-limited": "94MB", "tight-disks": "79MB"}  # A tenth of the bytes that they write.


@dataclass(frozen=True)
class Case:
    name: str
    generator: str  # A script and its arguments. Its stderr has simulator options, which `options` overrides.
    options: str = ""  # Of `handoff_simulator performance`.
    faults: str = ""  # Further options, in which a value such as 0.3T is a share of the fault-free makespan.
    # The options of the run that the one with faults is compared to. None: the fault-free run, on the mean capacity.
    baseline: str | None = ""
    seed: int | None = None  # The simulator's only seed. None: as many as --seeds says.


def list_random_cases(arguments: argparse.Namespace) -> Iterator[Case]:
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.count):
        yield Case(f"random-{seed}", f"generate_pipeline.py --seed {seed} --max-tasks {arguments.max_tasks}")


def list_trace_cases(arguments: argparse.Namespace) -> Iterator[Case]:
    """Each trace is scaled down on 16 small workers, and has its recorded sizes and times on larger ones."""
    recorded = "--size-scale 1 --time-scale 1"
    large_workers = "--max-speed-ratio 2 --disk-limit 2TB --link-rate 1GB --chunk-size 64MB"
    for path in sorted(arguments.traces.glob("*.json")) if arguments.traces else []:
        generator = f"generate_from_trace.py {path} --seed {arguments.first_seed}"
        yield Case(f"{path.stem}-scaled", generator, "--workers 16 --max-speed-ratio 2")
        if not arguments.quick:
            yield Case(
                f"{path.stem}-4x8", f"{generator} --samples 2 {recorded}", f"--workers 4 --cpus 8 {large_workers}"
            )
            yield Case(
                f"{path.stem}-40x4", f"{generator} --samples 16 {recorded}", f"--workers 40 --cpus 4 {large_workers}"
            )


def list_reference_cases(arguments: argparse.Namespace) -> Iterator[Case]:
    for flag, rate in itertools.product(["", " --genotype-reads-fasta"], [40, 100]):
        generator = f"generate_two_references.py --seed {arguments.first_seed}{flag}"
        yield Case(f"two-references{'-fasta' if flag else ''}-{rate}", generator, f"--link-rate {rate}MB")


def make_standard_case(name: str, seed: int, worker_count: int = 16) -> Case:
    worker_count, preset = (8, "eight-core") if name == "fleet" else (worker_count, "one-core")
    generator = f"generate_workload.py {name} --workers {worker_count} --size-scale 1 --seed {seed}"
    chunk_size = " --chunk-size 8MB" if name in ("fleet", "full") else ""
    return Case(name, generator, f"--preset {preset} --workers {worker_count}{chunk_size}")


def list_standard_cases(arguments: argparse.Namespace) -> Iterator[Case]:
    for name in STANDARD_WORKLOADS[:-1]:
        case = make_standard_case(name, arguments.first_seed)
        yield case
        no_costs = "--transfer-cpu-s-per-gb 0 --store-cpu-s-per-gb 0 --sync-rate 0 --pair-rate 0"
        yield replace(case, name=f"{name}-no-costs", options=f"{case.options} {no_costs}")


def list_zone_cases(arguments: argparse.Namespace) -> Iterator[Case]:
    """The standard workloads on the presets that have zones, and fleet on two sites with a slow link between them."""
    for name in ("joint", "compute", "independent", "shuffle", "fleet"):
        case = make_standard_case(name, arguments.first_seed)
        case = replace(case, name=f"{name}-zones", options=case.options.replace("-core", "-core-zones"))
        yield case
    yield replace(case, name="fleet-two-sites", options=f"{case.options} --zones 1,1 --cross-zone-shared-rate 125MB")


def list_shape_cases(arguments: argparse.Namespace) -> Iterator[Case]:
    for name, workload in WORKLOADS.items():
        if name not in STANDARD_WORKLOADS:
            options = f"--cpus {workload.cpu_count} --disk-limit {DISK_LIMITS.get(name, '6GiB')}"
            yield Case(name, f"generate_workload.py {name} --seed {arguments.first_seed}", options)


def list_loss_cases(arguments: argparse.Namespace) -> Iterator[Case]:
    joint = make_standard_case("joint", arguments.first_seed)
    for (kind, share), time in itertools.product({"killed": 0, "silent": 1}.items(), [0.2, 0.4, 0.6, 0.8]):
        faults = f"--lose-workers 2 --silent-share {share} --lose-from-s {time}T"
        yield replace(joint, name=f"joint-{kind}-{time}", faults=faults, baseline="--lose-workers 2")


def list_slow_cases(arguments: argparse.Namespace) -> Iterator[Case]:
    seeds = range(arguments.first_seed, arguments.first_seed + (1 if arguments.quick else 20))
    for name, part, time, seed in itertools.product(
        ["joint", "independent", "shuffle"], ["worker", "link"], [0, 0.5], seeds
    ):
        faults = f"--slow-{part} 10 --slow-from-s {time}T"
        case = make_standard_case(name, seed)
        yield replace(
            case, name=f"{name}-slow-{part}-{time}#{seed}", faults=faults, baseline="--lose-workers 1", seed=seed
        )


def list_full_cases(arguments: argparse.Namespace) -> Iterator[Case]:
    full = replace(make_standard_case("full", arguments.first_seed, arguments.workers), seed=arguments.first_seed)
    yield full
    losses = f"--lose-workers {round(0.16 * arguments.workers)} --silent-share 0.5 --lose-until-s 1T"
    yield replace(full, name="full-losses", faults=f"{losses} --scheduler-crash-s 0.5T")


def list_fleet_cases(arguments: argparse.Namespace) -> Iterator[Case]:
    """The full campaign with real sizes and run times, for about 8 hours."""
    count, seed = arguments.workers, arguments.first_seed
    generator = (
        f"generate_campaign.py --cohorts {25 * count // 2} --outputs-per-region 2 --batch-size 25 --sleep-ms 260000 "
        f"--min-bytes 20000000 --max-bytes 500000000 --panel-bytes 500000000 --seed {seed}"
    )
    options = f"--preset eight-core --workers {count} --disk-limit 400GB --chunk-size 128MB"
    spread = f"--lose-workers {round(0.16 * count)} --silent-share 0.5 --lose-until-s 1T"
    yield Case("fleet-spread-losses", generator, options, spread, None, seed)
    at_once = f"--lose-workers {round(0.1 * count)} --silent-share 1 --lose-from-s 0.5T"
    yield Case("fleet-tenth-at-once", generator, options, at_once, None, seed)


def list_disk_cases(arguments: argparse.Namespace) -> Iterator[Case]:
    """The two sweeps of journal/disk-admission.md."""
    common = "--link-rate 1GB --timeout-s 4000"
    for seed in range(arguments.first_seed, arguments.first_seed + (2 if arguments.quick else 12)):
        campaign = f"generate_campaign.py --seed {seed}"
        sizes = "--min-bytes 75000 --max-bytes 1500000 --panel-bytes 1500000"
        generator = f"{campaign} --cohorts 10 {sizes} --sleep-ms {200 * (seed % 2)}"
        for jobs, megabytes, cpus in itertools.product([2, 3, 6], [40, 50, 60, 80, 120], [1, 2, 4]):
            options = f"{common} --jobs {jobs} --workers 4 --cpus {cpus} --disk-limit {megabytes}MB"
            yield Case(f"jobs-{jobs}-{megabytes}MB-{cpus}#{seed}", generator, options, seed=seed)
        sizes = "--min-bytes 100000 --max-bytes 2000000 --panel-bytes 2000000"
        generator = f"{campaign} --cohorts 32 --batch-size 4 {sizes} --sleep-ms 300"
        for workers, megabytes, rate in itertools.product([4, 8], [480, 560, 640], [8, 15, 30]):
            options = (
                f"{common} --workers {workers} --cpus {4 if seed % 2 else 1} --disk-limit {megabytes // workers}MB"
            )
            options += f" --loss-rate {rate} --replacement-s 10"
            yield Case(f"losses-{workers}-{megabytes}MB-{rate}#{seed}", generator, options, seed=seed)


def list_admission_cases(arguments: argparse.Namespace) -> Iterator[Case]:
    """Random pipelines on the smallest disks with which they must not fail."""
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.count):
        generator = f"generate_pipeline.py --seed {seed} --max-tasks 1000{' --disk-hints' if seed % 2 else ''}"
        options = f"--minimal-disks --workers {[1, 2, 5][seed % 3]} --jobs {3 if seed % 5 == 0 else 1} --timeout-s 1e7"
        yield Case(f"admission-{seed}", generator, options, seed=seed)


SUITES: dict[str, Callable[[argparse.Namespace], Iterator[Case]]] = {
    "random": list_random_cases,
    "traces": list_trace_cases,
    "references": list_reference_cases,
    "standard": list_standard_cases,
    "zones": list_zone_cases,
    "shapes": list_shape_cases,
    "losses": list_loss_cases,
    "slow": list_slow_cases,
    "disks": list_disk_cases,
    "admission": list_admission_cases,
    "full": list_full_cases,
    "fleet": list_fleet_cases,
}
