"""Task graphs other than the campaign. `width` is the number of workers that a graph is sized for.

A task's name is STAGE-INDEX, and a stage's tasks are written in an order that keeps related ones adjacent.
"""

from __future__ import annotations

import itertools
import random

from workload import WorkloadWriter, draw_log_uniform

MB = 1_000_000
BROADCAST_PRODUCER = "source"


def add_report(writer: WorkloadWriter, name: str, inputs: list[str]) -> None:
    writer.add_task(name, inputs, {"summary": 1024}, is_result=True)


def write_broadcast(writer: WorkloadWriter, size_bytes: int, reader_count: int) -> None:
    writer.add_task(BROADCAST_PRODUCER, [], {"data": size_bytes})
    for index in range(reader_count):
        writer.add_task(f"read-{index}", [f"{BROADCAST_PRODUCER}/data"], {"summary": 32}, sleep_ms=10, is_result=True)


def write_chains(writer: WorkloadWriter, rng: random.Random, width: int) -> None:
    """Chains of 10 to 40 steps, and one of 150 steps that is listed last and is the critical path."""
    lengths = [rng.randint(10, 40) for _ in range(5 * width)] + [150]
    for chain, length in enumerate(lengths):
        inputs: list[str] = []
        for step in range(length):
            name = f"step-{chain}-{step}"
            writer.add_task(name, inputs, {"data": draw_log_uniform(rng, MB, 10 * MB)}, sleep_ms=rng.randint(10, 50))
            inputs = [f"{name}/data"]
        add_report(writer, f"report-{chain}", inputs)


def write_splits(writer: WorkloadWriter, rng: random.Random, width: int) -> None:
    """A few tasks with 500 outputs each, one consumer per output, and a gather per split."""
    for split in range(max(1, width // 4)):
        chunks = {f"c{index}": draw_log_uniform(rng, MB / 10, 3 * MB) for index in range(500)}
        writer.add_task(f"split-{split}", [], chunks)
        for chunk, size in chunks.items():
            sleep_ms = rng.randint(10, 60)
            writer.add_task(f"map-{split}-{chunk}", [f"split-{split}/{chunk}"], {"data": size // 10}, sleep_ms=sleep_ms)
        add_report(writer, f"gather-{split}", [f"map-{split}-{chunk}/data" for chunk in chunks])


def write_barriers(writer: WorkloadWriter, rng: random.Random, width: int) -> None:
    """Ten iterations. Each shard reads its previous state and a model that depends on every shard."""
    shards = range(8 * width)
    sizes = [draw_log_uniform(rng, 2 * MB, 20 * MB) for _ in shards]
    for iteration in range(10):
        for shard in shards:
            inputs = [f"update{iteration - 1}-{shard}/state", f"reduce{iteration - 1}/model"] if iteration else []
            outputs = {"state": sizes[shard], "gradient": 20_000}
            writer.add_task(f"update{iteration}-{shard}", inputs, outputs, sleep_ms=rng.randint(20, 60))
        inputs = [f"update{iteration}-{shard}/gradient" for shard in shards]
        writer.add_task(f"reduce{iteration}", inputs, {"model": 2 * MB})
    for shard in shards:
        add_report(writer, f"report-{shard}", [f"update9-{shard}/state", "reduce9/model"])


def write_hot_objects(writer: WorkloadWriter, rng: random.Random, width: int) -> None:
    """Each query reads one or two of 48 databases, whose popularity follows Zipf's law."""
    databases = [f"database-{index}" for index in range(48)]
    for name in databases:
        writer.add_task(name, [], {"data": draw_log_uniform(rng, 5 * MB, 40 * MB)})
    rng.shuffle(databases)
    weights = [1 / rank**1.2 for rank in range(1, len(databases) + 1)]
    for group in range(8 * width):
        names = [f"query-{group}-{index}" for index in range(20)]
        for name in names:
            inputs = [f"{database}/data" for database in rng.choices(databases, weights, k=rng.randint(1, 2))]
            writer.add_task(name, inputs, {"hits": draw_log_uniform(rng, 2_000, 200_000)}, sleep_ms=rng.randint(5, 35))
        add_report(writer, f"report-{group}", [f"{name}/hits" for name in names])


def write_stragglers(writer: WorkloadWriter, rng: random.Random, width: int) -> None:
    """Two stages whose durations have a Pareto distribution: most take 30 ms and a few take up to 4 s."""

    def add_task(name: str, inputs: list[str]) -> None:
        sleep_ms = int(min(4000, 20 * rng.paretovariate(1.1)))
        writer.add_task(name, inputs, {"data": draw_log_uniform(rng, MB / 2, 8 * MB)}, sleep_ms=sleep_ms)

    for group in range(4 * width):
        for index in range(8):
            add_task(f"first-{group}-{index}", [])
            add_task(f"second-{group}-{index}", [f"first-{group}-{index}/data"])
        add_report(writer, f"report-{group}", [f"second-{group}-{index}/data" for index in range(8)])


def write_mixed_cpus(writer: WorkloadWriter, rng: random.Random, width: int) -> None:
    """Per sample, 1-CPU tasks feed a 4-CPU task, which feeds tasks of 1 to 3 CPUs."""
    for sample in range(10 * width):
        trims = [f"trim-{sample}-{index}" for index in range(6)]
        for name in trims:
            writer.add_task(name, [], {"data": draw_log_uniform(rng, MB / 2, 5 * MB)}, sleep_ms=rng.randint(20, 200))
        inputs, outputs = [f"{name}/data" for name in trims], {"data": draw_log_uniform(rng, 2 * MB, 20 * MB)}
        writer.add_task(f"assemble-{sample}", inputs, outputs, sleep_ms=rng.randint(100, 400), cpus=4)
        annotations = [f"annotate-{sample}-{index}" for index in range(3)]
        for name in annotations:
            sleep_ms, cpus = rng.randint(20, 200), rng.randint(1, 3)
            writer.add_task(name, [f"assemble-{sample}/data"], {"data": MB // 10}, sleep_ms=sleep_ms, cpus=cpus)
        add_report(writer, f"report-{sample}", [f"{name}/data" for name in annotations])


def write_stencil(writer: WorkloadWriter, rng: random.Random, width: int) -> None:
    """A ring of cells over 20 steps. Each reads its own state and the boundaries of its two neighbours."""
    cell_count = 6 * width
    for step in range(20):
        for cell in range(cell_count):
            sources = {0: "state", -1: "right", 1: "left"} if step else {}
            inputs = [f"step{step - 1}-{(cell + offset) % cell_count}/{name}" for offset, name in sources.items()]
            outputs = {"state": draw_log_uniform(rng, 2 * MB, 8 * MB), "left": MB // 2, "right": MB // 2}
            writer.add_task(f"step{step}-{cell}", inputs, outputs, sleep_ms=rng.randint(20, 50))
    for cell in range(cell_count):
        add_report(writer, f"report-{cell}", [f"step19-{cell}/{name}" for name in ("state", "left", "right")])


def write_reduction_tree(writer: WorkloadWriter, rng: random.Random, width: int) -> None:
    """A binary reduction of objects of 20 to 500 MB."""
    groups: list[list[str]] = [[] for _ in range(2 * width)]
    for level in itertools.count():
        for index, inputs in enumerate(groups):
            outputs = {"data": draw_log_uniform(rng, 20 * MB, 500 * MB)}
            writer.add_task(f"level{level}-{index}", inputs, outputs, sleep_ms=rng.randint(100, 400))
        paths = [f"level{level}-{index}/data" for index in range(len(groups))]
        if len(paths) == 1:
            break
        groups = [paths[index : index + 2] for index in range(0, len(paths), 2)]
    add_report(writer, "report", paths)
