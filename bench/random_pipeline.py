"""Random pipelines with the steps of real ones, and random clusters to run them on.

A Pipeline is a short description, so that a search can mutate it. Its stages transform a list of datasets, of which
each sample has one or, after a scatter, several.
"""

from __future__ import annotations

import math
import random
from collections import defaultdict
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field, replace

from workload import WorkloadWriter

MAX_OBJECT_BYTES = 20_000_000_000
SUMMARY_BYTES = 4096
STAGE_WEIGHTS = {
    "map": 6,
    "scatter": 2,
    "split": 2,
    "gather": 3,
    "shuffle": 2,
    "barrier": 1,
    "iterate": 1,
    "pair": 1,
    "report": 1,
}


@dataclass(frozen=True)
class Stage:
    kind: str  # A key of STAGE_WEIGHTS; PipelineBuilder.add_KIND describes it.
    width: int  # Its number of pieces, iterations or samples per control.
    batch_size: int  # The samples that a gather or a shuffle combines.
    time_factor: float  # On Pipeline.task_seconds.
    time_sigma: float  # Of the log-normal run times.
    size_factor: float  # Output bytes per input byte.
    size_sigma: float
    cpus: int
    reference_indexes: tuple[int, ...]  # Modulo the number of references.
    reference_share: float  # The probability that a task reads each of those.
    reads_raw_data: bool  # Whether its tasks also read their sample's first output, which then has a long life.


@dataclass(frozen=True)
class Pipeline:
    seed: int
    sample_count: int
    sample_sigma: float  # Of the log-normal factor on all of a sample's sizes and run times.
    sample_bytes: float
    task_seconds: float
    reference_bytes: tuple[float, ...]
    stages: tuple[Stage, ...]
    worker_count: int
    cpu_count: int
    speed_ratio: float
    link_bytes_per_second: float
    disk_factor: float  # The disks add up to this many times the bytes that the job writes.


@dataclass
class Node:
    name: str
    inputs: list[str]
    input_bytes: int
    seconds: float
    cpus: int
    outputs: dict[str, int] = field(default_factory=dict)


@dataclass(frozen=True)
class Dataset:
    """Bytes that `producer` writes. They become one or more of its outputs when a consumer asks for them."""

    producer: Node
    sample: int
    size_bytes: float

    def get_piece(self, name: str = "data", fraction: float = 1) -> Piece:
        return self.get_output(name, self.size_bytes * fraction)

    def get_output(self, name: str, size_bytes: float) -> Piece:
        stored_bytes = self.producer.outputs.setdefault(name, int(min(max(size_bytes, 32), MAX_OBJECT_BYTES)))
        return f"{self.producer.name}/{name}", stored_bytes


Piece = tuple[str, int]  # An object's path and size.


def group_datasets(datasets: list[Dataset], get_key: Callable[[Dataset], Hashable]) -> list[list[Dataset]]:
    groups = defaultdict(list)
    for dataset in datasets:
        groups[get_key(dataset)].append(dataset)
    return list(groups.values())


class PipelineBuilder:
    """Each add_KIND method adds the tasks of one stage and returns the datasets for the next."""

    def __init__(self, pipeline: Pipeline) -> None:
        self.pipeline, self.rng = pipeline, random.Random(pipeline.seed)
        self.nodes: list[Node] = []
        self.references = []
        for index, size_bytes in enumerate(pipeline.reference_bytes):
            self.nodes.append(Node(f"reference-{index}", [], 0, pipeline.task_seconds / 4, 1))
            self.references.append(Dataset(self.nodes[-1], 0, size_bytes))
        samples = range(pipeline.sample_count)
        self.sample_factors = [self.rng.lognormvariate(0, pipeline.sample_sigma) for _ in samples]
        self.stage_index, self.stage = 0, replace(pipeline.stages[0], reads_raw_data=False)
        self.raw_data = [self.add_task(i, [], pipeline.sample_bytes * self.sample_factors[i]) for i in samples]
        datasets = self.raw_data
        for index, stage in enumerate(pipeline.stages[1:], 1):
            self.stage_index, self.stage = index, stage
            datasets = getattr(self, f"add_{stage.kind}")(datasets)
        for group in group_datasets(datasets, lambda dataset: dataset.sample):
            self.add_small_task("publish", [dataset.get_piece() for dataset in group])

    def add_task(
        self, sample: int, pieces: list[Piece], size_bytes: float, extra_pieces: tuple[Piece, ...] = ()
    ) -> Dataset:
        stage, rng, pieces = self.stage, self.rng, [*pieces, *extra_pieces]
        for index in stage.reference_indexes if self.references else ():
            if rng.random() < stage.reference_share:
                pieces.append(self.references[index % len(self.references)].get_piece())
        if stage.reads_raw_data:
            pieces.append(self.raw_data[sample].get_piece())
        seconds = self.pipeline.task_seconds * stage.time_factor * self.sample_factors[sample]
        node = self.add_node(
            f"{stage.kind}{self.stage_index}", pieces, seconds * rng.lognormvariate(0, stage.time_sigma)
        )
        node.cpus = min(stage.cpus, self.pipeline.cpu_count)
        return Dataset(node, sample, size_bytes * rng.lognormvariate(0, stage.size_sigma))

    def add_node(self, prefix: str, pieces: list[Piece], seconds: float) -> Node:
        sizes = dict(pieces)
        self.nodes.append(Node(f"{prefix}-{len(self.nodes)}", list(sizes), sum(sizes.values()), seconds, 1))
        return self.nodes[-1]

    def add_small_task(self, prefix: str, pieces: list[Piece]) -> Dataset:
        return Dataset(self.add_node(prefix, pieces, self.pipeline.task_seconds / 10), 0, SUMMARY_BYTES)

    def add_consumer(self, sample: int, pieces: list[Piece], *extra_pieces: Piece) -> Dataset:
        return self.add_task(sample, pieces, sum(size for _, size in pieces) * self.stage.size_factor, extra_pieces)

    def add_map(self, datasets: list[Dataset], *extra_pieces: Piece) -> list[Dataset]:
        """One task per dataset."""
        return [self.add_consumer(dataset.sample, [dataset.get_piece()], *extra_pieces) for dataset in datasets]

    def add_scatter(self, datasets: list[Dataset]) -> list[Dataset]:
        """Several tasks that each read the whole dataset, as callers read a BAM file for one region."""
        width, factor = self.stage.width, self.stage.size_factor
        return [
            self.add_task(dataset.sample, [dataset.get_piece()], dataset.size_bytes * factor / width)
            for dataset in datasets
            for _ in range(width)
        ]

    def add_split(self, datasets: list[Dataset]) -> list[Dataset]:
        """Each dataset is written in pieces, with one task per piece."""
        return [
            self.add_consumer(dataset.sample, [dataset.get_piece(f"p{index}", 1 / self.stage.width)])
            for dataset in datasets
            for index in range(self.stage.width)
        ]

    def add_gather(self, datasets: list[Dataset]) -> list[Dataset]:
        """One task per sample if samples have several datasets, and otherwise per batch of samples."""
        is_scattered = len({dataset.sample for dataset in datasets}) < len(datasets)
        groups = group_datasets(
            datasets, lambda dataset: dataset.sample // (1 if is_scattered else self.stage.batch_size)
        )
        return [self.add_consumer(group[0].sample, [dataset.get_piece() for dataset in group]) for group in groups]

    def add_shuffle(self, datasets: list[Dataset]) -> list[Dataset]:
        """All to all within each batch of samples: a task reads its piece of every dataset."""
        width = self.stage.width
        return [
            self.add_consumer(group[0].sample, [dataset.get_piece(f"p{index}", 1 / width) for dataset in group])
            for group in group_datasets(datasets, lambda dataset: dataset.sample // self.stage.batch_size)
            for index in range(width)
        ]

    def add_barrier(self, datasets: list[Dataset]) -> list[Dataset]:
        """A model is fitted to statistics of all datasets, and then applied to each."""
        statistics = [dataset.get_output("statistics", SUMMARY_BYTES) for dataset in datasets]
        model = self.add_small_task(f"model{self.stage_index}", statistics)
        return self.add_map(datasets, model.get_output("model", self.pipeline.sample_bytes / 20))

    def add_iterate(self, datasets: list[Dataset]) -> list[Dataset]:
        """Repeated barriers."""
        self.stage = replace(self.stage, size_factor=1, size_sigma=0)
        for _ in range(2 + self.stage.width % 7):
            datasets = self.add_barrier(datasets)
        return datasets

    def add_pair(self, datasets: list[Dataset]) -> list[Dataset]:
        """Each task also reads a control, which is the first of `width` consecutive datasets."""
        return [
            self.add_consumer(
                dataset.sample, [dataset.get_piece()], datasets[index - index % self.stage.width].get_piece()
            )
            for index, dataset in enumerate(datasets)
        ]

    def add_report(self, datasets: list[Dataset]) -> list[Dataset]:
        """A side branch: one quality check per dataset, and one report of all."""
        checks = [self.add_task(dataset.sample, [dataset.get_piece()], SUMMARY_BYTES) for dataset in datasets]
        self.add_small_task(f"summary{self.stage_index}", [check.get_piece() for check in checks])
        return datasets


def build_nodes(pipeline: Pipeline) -> list[Node]:
    """Returns the tasks, producers first. Those without outputs are the last of their branch."""
    return [node for node in PipelineBuilder(pipeline).nodes if node.inputs or node.outputs]


def write_nodes(writer: WorkloadWriter, nodes: list[Node], has_disk_hints: bool = False) -> None:
    for node in nodes:
        keys = {"cpus": node.cpus} if node.cpus > 1 else {}
        outputs, sleep_ms = node.outputs or {"summary": 1024}, round(node.seconds * 1000)
        keys |= {"disk": sum(outputs.values())} if has_disk_hints else {}
        writer.add_task(
            node.name, node.inputs, outputs, sleep_ms=sleep_ms, fail_attempts=0, is_result=not node.outputs, **keys
        )


def get_simulator_arguments(pipeline: Pipeline, nodes: list[Node]) -> list[str]:
    """Returns the cluster as options of `handoff_simulator performance`."""
    written_bytes = sum(sum(node.outputs.values()) for node in nodes)
    largest_task_bytes = max(node.input_bytes + sum(node.outputs.values()) for node in nodes)
    disk_bytes = (
        pipeline.disk_factor * written_bytes / pipeline.worker_count + 2 * pipeline.cpu_count * largest_task_bytes
    )
    # Larger chunks keep the number of simulated events proportional to the number of tasks. But a download whose
    # chunks arrive less often than its progress reports looks stalled to the scheduler.
    mean_input_bytes = sum(node.input_bytes for node in nodes) / len(nodes)
    chunk_bytes = max(2**20, min(mean_input_bytes / 16, 0.05 * pipeline.link_bytes_per_second))
    return (
        f"--workers {pipeline.worker_count} --cpus {pipeline.cpu_count} --max-speed-ratio {pipeline.speed_ratio:.2f} "
        f"--link-rate {pipeline.link_bytes_per_second / 1e6:.0f}MB --disk-limit {math.ceil(disk_bytes / 1e6)}MB "
        f"--chunk-size {chunk_bytes / 1e6:.0f}MB"
    ).split()


def draw_scale(rng: random.Random, minimum: float, maximum: float) -> float:
    return minimum * math.pow(maximum / minimum, rng.random())


def draw_stage(rng: random.Random, kind: str | None = None) -> Stage:
    return Stage(
        kind=kind or rng.choices(list(STAGE_WEIGHTS), list(STAGE_WEIGHTS.values()))[0],
        width=round(draw_scale(rng, 2, 48)),
        batch_size=round(draw_scale(rng, 2, 200)),
        time_factor=draw_scale(rng, 0.15, 4),
        time_sigma=rng.choice([0.05, 0.1, 0.2, 0.3, 0.5, 0.5, 1]),
        size_factor=draw_scale(rng, 0.05, 2.5),
        size_sigma=rng.choice([0.05, 0.3, 0.8]),
        cpus=rng.choice([1, 1, 1, 1, 1, 2, 4, 8, 16]),
        reference_indexes=tuple(rng.sample(range(12), rng.choice([0, 0, 1, 1, 2, 3]))),
        reference_share=rng.choice([1, 1, 1, 0.3, 0.03]),
        reads_raw_data=rng.random() < 0.1,
    )


def count_sample_tasks(stages: tuple[Stage, ...]) -> float:
    """Returns an estimate of the tasks per sample, in which ten inputs count as one task."""
    dataset_count, task_count = 1.0, 2.0
    for stage in stages[1:]:
        input_count = dataset_count * (stage.width if stage.kind == "shuffle" else 1)
        if stage.kind in ("scatter", "split"):
            dataset_count *= stage.width
        elif stage.kind == "gather":
            dataset_count = min(1, dataset_count) if dataset_count > 1 else dataset_count / stage.batch_size
        elif stage.kind == "shuffle":
            dataset_count = stage.width / min(stage.batch_size, 16)
        task_count += (dataset_count + input_count / 10) * (2 + stage.width % 7 if stage.kind == "iterate" else 1)
    return task_count


def draw_pipeline(seed: int, max_task_count: int) -> Pipeline:
    """Returns a pipeline of at most about `max_task_count` tasks. Most have 3 to 300 tasks per CPU."""
    rng = random.Random(seed)
    while True:
        worker_count, cpu_count = round(draw_scale(rng, 4, 400)), rng.choice([1, 1, 2, 4, 8, 8, 16, 32])
        task_count = worker_count * cpu_count * draw_scale(rng, 3, 300)
        stages = (draw_stage(rng, "map"), *(draw_stage(rng) for _ in range(rng.randint(1, 7))))
        sample_count = round(min(task_count, max_task_count) / count_sample_tasks(stages))
        if sample_count >= 1 and worker_count * cpu_count <= max_task_count / rng.choice([1.5, 10, 10, 10]):
            break
    task_seconds, link_bytes_per_second = draw_scale(rng, 0.1, 30), rng.choice([40e6, 100e6, 250e6, 1e9])
    # The bytes that one CPU's share of a link carries during one task.
    balanced_bytes = task_seconds * link_bytes_per_second / cpu_count
    return Pipeline(
        seed=seed,
        sample_count=sample_count,
        sample_sigma=rng.choice([0, 0.2, 0.5]),
        sample_bytes=balanced_bytes * draw_scale(rng, 0.005, 3),
        task_seconds=task_seconds,
        reference_bytes=tuple(balanced_bytes * draw_scale(rng, 0.005, 8) for _ in range(rng.choice([1, 1, 2, 3, 6]))),
        stages=stages,
        worker_count=worker_count,
        cpu_count=cpu_count,
        speed_ratio=rng.choice([1, 1.3, 2, 2]),
        link_bytes_per_second=link_bytes_per_second,
        disk_factor=draw_scale(rng, 3, 100),
    )
