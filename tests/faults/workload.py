"""Writes a seeded random job of logged tasks, with its input files, and prints the path of the job file."""

import argparse
import json
import random
import sys
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import logged_task
from logged_task import Record, compute_disk_bytes, compute_lineage


class Workload:
    """A job whose tasks run logged_task.py. `name` must be unique within one history and have no spaces."""

    def __init__(self, name: str, is_resumable: bool = False) -> None:
        self.name = name
        self.job_name = name  # Each resume is a job with its own name.
        self.is_resumable = is_resumable
        self.priority = 0
        self.hold_seconds = 0  # hold_on_failure.
        self.tasks: list[Record] = []
        self.deleted_results: set[str] = set()  # Names that the load has deleted from the results directory.
        self._file_sizes: dict[str, int] = {}
        self._revisions: Counter[str] = Counter()  # By task name or files/NAME.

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
        spec |= {"is_resumable": self.is_resumable, "revision": 0}
        command = [sys.executable, "-IS", str(Path(logged_task.__file__).resolve()), json.dumps(spec)]
        task = {"name": name, "command": command, "inputs": inputs, "outputs": list(sizes), "rerun": rerun}
        self.tasks.append({**task, "results": list(sizes) if is_result else [], **keys})
        return [f"{name}/{output}" for output in sizes]

    def add_disk_hints(self) -> None:
        for task in self.tasks:
            task["disk"] = compute_disk_bytes(json.loads(task["command"][-1]))

    def edit_command(self, task: Record, **changes: Any) -> None:
        """`changes` are new values for arguments of add_task."""
        self._revisions[task["name"]] += 1
        spec = json.loads(task["command"][-1]) | changes | {"revision": self._revisions[task["name"]]}
        task["command"][-1] = json.dumps(spec)

    def edit_file(self, input_name: str) -> None:
        """Changes the content of files/NAME, but not its size."""
        self._revisions[input_name] += 1

    def list_files(self) -> list[str]:
        return [f"files/{name}" for name in self._file_sizes]

    def compute_lineages(self) -> dict[str, str]:
        """Returns the lineage that each file and output has if it is current, by input name."""
        lineages = {name: compute_lineage(name, self._revisions[name], []) for name in self.list_files()}
        for task in self.tasks:
            input_lineages = [lineages[name] for name in task["inputs"]]
            lineage = compute_lineage(task["name"], self._revisions[task["name"]], input_lineages)
            lineages |= {f"{task['name']}/{output}": lineage for output in task["outputs"]}
        return lineages

    def write_job(self, directory: Path) -> Path:
        files = {name: f"{self.name}.files/{name}" for name in self._file_sizes}
        for name, size in self._file_sizes.items():
            lineage = compute_lineage(f"files/{name}", self._revisions[f"files/{name}"], [])
            header = logged_task.make_header(self.name, f"files/{name}", size, lineage=lineage)
            logged_task.write_object(str(directory / files[name]), header)
        hold = {"hold_on_failure": self.hold_seconds} if self.hold_seconds else {}
        lines = [
            {"name": self.job_name, "priority": self.priority, "files": files, "external": {}, **hold},
            *self.tasks,
        ]
        path = directory / f"{self.name}.jsonl"
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))
        return path


def generate_workload(
    name: str, seed: int, group_count: int, max_bytes: int, max_seconds: float, is_resumable: bool = False
) -> Workload:
    """Returns `group_count` random layered graphs that share two hot objects, and a task that gathers them.

    Only roots have rerun=never, because a rollback that reaches such a task fails the job by design. No task has a
    spare retry, so a loss that uses one fails the job. A resumable workload has more results and fewer nondeterministic
    tasks, so that a resume can skip a part of it.
    """
    generator = random.Random(seed)
    workload = Workload(name, is_resumable)
    random_rate, result_rate = (0.1, 0.5) if is_resumable else (0.3, 0.1)

    def add_task(task: str, inputs: Sequence[str], output_count: int, **keys: Any) -> list[str]:
        names = [f"o{index}{'.d' if generator.random() < 0.1 else ''}" for index in range(output_count)]
        defaults: Record = {
            "is_random": generator.random() < random_rate,
            "rerun": generator.choice(["consistent", "consistent", "equivalent"]),
            "is_result": generator.random() < result_rate,
            "uses_put": generator.random() < 0.15,
            "failure_count": int(generator.random() < 0.05),
            "seconds": round(max_seconds * generator.random() ** 2, 2),
        }
        sizes = {output: int(max_bytes * generator.random() ** 3) for output in names}
        return workload.add_task(task, inputs, sizes, retries=defaults["failure_count"], **(defaults | keys))

    reference = workload.add_file("reference", max_bytes)
    hot_objects = add_task("index", [reference, workload.add_file("annotations.d", 1000)], 2)
    summaries = []
    for group in range(group_count):
        source = workload.add_file(f"sample-{group}", generator.randrange(max_bytes))
        rerun = generator.choice(["never", "consistent"])
        is_random = not is_resumable or group % 2 == 1
        layers = [add_task(f"g{group}-split", [source], generator.randint(2, 5), is_random=is_random, rerun=rerun)]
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


def generate_broadcast(name: str, consumer_count: int, size_bytes: int, seconds: float) -> Workload:
    """Returns one nondeterministic producer of `size_bytes`, its consumers, and a task that gathers their outputs.

    Beside them, slow tasks read outputs that are small for their cost, so that replication copies these meanwhile.
    """
    workload = Workload(name)
    panel = workload.add_task("panel", outputs={"x": size_bytes}, is_random=True, retries=0)
    outputs = [workload.add_task(f"c{index}", panel, seconds=seconds, retries=0)[0] for index in range(consumer_count)]
    for divisor in (16, 64, 256, 1024):
        costly = workload.add_task(f"costly{divisor}", (), {"x": size_bytes // divisor}, seconds=seconds, retries=0)
        outputs += workload.add_task(f"reader{divisor}", costly, seconds=5 * seconds, retries=0)
    workload.add_task("report", outputs, is_result=True, retries=0)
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
