"""Writes a seeded random job of logged tasks, with its input files, and prints the path of the job file."""

import argparse
import json
import random
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import logged_task
from logged_task import Record


class Workload:
    """A job whose tasks run logged_task.py. `name` must be unique within one history and have no spaces."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.tasks: list[Record] = []
        self._file_sizes: dict[str, int] = {}

    def add_file(self, name: str, size: int) -> str:
        self._file_sizes[name] = size
        return f"files/{name}"

    def add_task(
        self,
        name: str,
        inputs: Sequence[str] = (),
        outputs: Mapping[str, int] | None = None,
        *,
        is_result: bool = False,
        is_random: bool = False,
        rerun: str = "consistent",
        uses_put: bool = False,
        failure_count: int = 0,
        seconds: float = 0,
        gate: Path | None = None,
        **keys: Any,
    ) -> list[str]:
        """Returns the input names of the task's outputs.

        `outputs` maps names to sizes; a name that ends with .d is a directory. The task works for `seconds` and then
        waits until `gate` exists. Its first `failure_count` attempts fail after they write their outputs. `keys` are
        further keys of the job file.
        """
        sizes = {"x": 1000} if outputs is None else dict(outputs)
        spec = {"workload": self.name, "inputs": inputs, "outputs": sizes, "is_random": is_random, "rerun": rerun}
        spec |= {"uses_put": uses_put, "failure_count": failure_count, "seconds": seconds, "gate": str(gate or "")}
        command = [sys.executable, "-IS", str(Path(logged_task.__file__).resolve()), json.dumps(spec)]
        task = {"name": name, "command": command, "inputs": inputs, "outputs": list(sizes), "rerun": rerun}
        self.tasks.append({**task, "results": list(sizes) if is_result else [], **keys})
        return [f"{name}/{output}" for output in sizes]

    def write_job(self, directory: Path) -> Path:
        files = {name: f"{self.name}.files/{name}" for name in self._file_sizes}
        for name, size in self._file_sizes.items():
            header = logged_task.make_header(self.name, f"files/{name}", size)
            logged_task.write_object(str(directory / files[name]), header)
        lines = [{"name": self.name, "priority": 0, "files": files}, *self.tasks]
        path = directory / f"{self.name}.jsonl"
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))
        return path


def generate_workload(name: str, seed: int, group_count: int, max_bytes: int, max_seconds: float) -> Workload:
    """Returns `group_count` random layered graphs that share two hot objects, and a task that gathers them.

    Only roots have rerun=never, because a rollback that reaches such a task fails the job by design.
    """
    generator = random.Random(seed)
    workload = Workload(name)

    def add_task(task: str, inputs: Sequence[str], output_count: int, **keys: Any) -> list[str]:
        names = [f"o{index}{'.d' if generator.random() < 0.1 else ''}" for index in range(output_count)]
        defaults: Record = {
            "is_random": generator.random() < 0.3,
            "rerun": generator.choice(["consistent", "consistent", "equivalent"]),
            "is_result": generator.random() < 0.1,
            "uses_put": generator.random() < 0.15,
            "failure_count": int(generator.random() < 0.05),
            "seconds": round(max_seconds * generator.random() ** 2, 2),
        }
        sizes = {output: int(max_bytes * generator.random() ** 3) for output in names}
        return workload.add_task(task, inputs, sizes, **(defaults | keys))

    reference = workload.add_file("reference", max_bytes)
    hot_objects = add_task("index", [reference, workload.add_file("annotations.d", 1000)], 2)
    summaries = []
    for group in range(group_count):
        source = workload.add_file(f"sample-{group}", generator.randrange(max_bytes))
        rerun = generator.choice(["never", "consistent"])
        layers = [add_task(f"g{group}-split", [source], generator.randint(2, 5), is_random=True, rerun=rerun)]
        for depth in range(generator.randint(2, 4)):
            width = generator.randint(2, 5)
            layer = []
            for index in range(width):
                inputs = set(layers[-1][index::width]) | {generator.choice(generator.choice(layers))}
                inputs |= {hot for hot in hot_objects if generator.random() < (0.8 if depth == 0 else 0.1)}
                layer += add_task(f"g{group}-t{depth}-{index}", sorted(inputs), generator.randint(1, 3))
            layers.append(layer)
        summaries += add_task(f"g{group}-summary", layers[-1], 1, is_result=True)
    add_task("report", summaries, 1, is_result=True)
    return workload


def add_workload_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--group-count", type=int, default=3, help="independent subgraphs of about 12 tasks per job")
    parser.add_argument("--max-bytes", type=int, default=300_000, help="the largest output; the mean is a quarter")
    parser.add_argument("--max-seconds", type=float, default=0.6, help="the longest task; the mean is a third")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    add_workload_arguments(parser)
    options = parser.parse_args()
    name = f"seed-{options.seed}"
    workload = generate_workload(name, options.seed, options.group_count, options.max_bytes, options.max_seconds)
    print(workload.write_job(options.directory))


if __name__ == "__main__":
    main()
