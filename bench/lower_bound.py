"""Bounds on the makespan of a synthetic_task job. README.md states their assumptions."""

from __future__ import annotations

import os
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

from workload import Task, get_output_sizes, get_producer_names, get_sleep_seconds


@dataclass(frozen=True)
class TaskCosts:
    spawn_seconds: float
    write_seconds_per_byte: float
    read_seconds_per_byte: float


def measure_task_costs(program: Path, parent_directory: Path) -> TaskCosts:
    """Times `program` on this machine. Each cost is the minimum of several runs."""
    size_bytes, samples = 16_000_000, []

    def time_task(directory: str, *arguments: str) -> float:
        start_time = time.perf_counter()
        subprocess.run([program, "calibration", *arguments], cwd=directory, check=True)
        return time.perf_counter() - start_time

    for _ in range(8):
        with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
            spawn_seconds, write_seconds = time_task(directory), time_task(directory, f"data:{size_bytes}")
            os.rename(f"{directory}/out", f"{directory}/in")
            samples.append((spawn_seconds, write_seconds, time_task(directory, "--inputs", "1")))
    spawn_seconds, write_seconds, read_seconds = (min(sample[i] for sample in samples) for i in range(3))
    return TaskCosts(spawn_seconds, *(max(0, x - spawn_seconds) / size_bytes for x in (write_seconds, read_seconds)))


class JobModel:
    """Requires `tasks` in the generator's order, in which producers precede their consumers."""

    def __init__(self, tasks: list[Task]) -> None:
        self.tasks = tasks
        self.object_bytes: dict[str, int] = {}
        self.output_bytes: dict[str, int] = {}
        for task in tasks:
            sizes = get_output_sizes(task)
            self.object_bytes.update((f"{task['name']}/{output}", size) for output, size in sizes.items())
            self.output_bytes[task["name"]] = sum(sizes.values())
        self.bytes_written = sum(self.output_bytes.values())

    def compute_task_bounds(self, costs: TaskCosts, slot_count: int, core_count: int) -> tuple[float, float]:
        """Returns the seconds of the critical path, and of the task work spread over the slots and the cores."""
        finish_times: dict[str, float] = {}
        total_cpu_seconds = slot_seconds = 0.0
        for task in self.tasks:
            cpu_seconds = costs.spawn_seconds + costs.write_seconds_per_byte * self.output_bytes[task["name"]]
            cpu_seconds += costs.read_seconds_per_byte * sum(self.object_bytes[path] for path in task["inputs"])
            seconds = cpu_seconds + get_sleep_seconds(task)
            start_time = max((finish_times[name] for name in get_producer_names(task)), default=0)
            finish_times[task["name"]] = start_time + seconds
            total_cpu_seconds += cpu_seconds
            slot_seconds += seconds * task.get("cpus", 1)
        return max(finish_times.values()), max(slot_seconds / slot_count, total_cpu_seconds / core_count)

    def compute_unavoidable_bytes(self, worker_count: int) -> float:
        """Returns bytes that every placement moves in which each worker writes an equal share of the bytes.

        Each object counts for its first consumer only. The producers that share a consumer's worker are at best the
        solution of a fractional knapsack problem whose capacity is that share.
        """
        uncounted_bytes, moved_bytes = dict(self.object_bytes), 0.0
        share_bytes = max(self.bytes_written / worker_count, max(self.output_bytes.values()))
        for task in self.tasks:
            input_bytes: Counter[str] = Counter()
            for path in task["inputs"]:
                input_bytes[path.partition("/")[0]] += uncounted_bytes.pop(path, 0)
            capacity_bytes = share_bytes
            for name in sorted(input_bytes, key=lambda name: -input_bytes[name] / self.output_bytes[name]):
                local_fraction = min(1, capacity_bytes / self.output_bytes[name])
                capacity_bytes -= local_fraction * self.output_bytes[name]
                moved_bytes += (1 - local_fraction) * input_bytes[name]
        return moved_bytes

    def compute_block_placement_bytes(self, worker_count: int) -> int:
        """Returns the bytes moved if each stage is cut into one block of consecutive tasks per worker."""
        stages: dict[str, list[Task]] = defaultdict(list)
        for task in self.tasks:
            stages[task["name"].partition("-")[0]].append(task)
        worker_indexes = {
            task["name"]: index * worker_count // len(stage)
            for stage in stages.values()
            for index, task in enumerate(stage)
        }
        replicas = {(path, worker_indexes[task["name"]]) for task in self.tasks for path in task["inputs"]}
        return sum(
            self.object_bytes[path] for path, index in replicas if worker_indexes[path.partition("/")[0]] != index
        )
