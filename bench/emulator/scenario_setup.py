"""What the scenarios of measure_scheduler.py share."""

from __future__ import annotations

import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from emulated_cluster import REPOSITORY, EmulatedCluster

MIB = 1 << 20
Figures = dict[str, object]


@dataclass
class Setup:
    """What a scenario runs on. The scheduler and the workers are not started yet."""

    cluster: EmulatedCluster
    job_directory: Path
    scale: float
    seed: int
    worker_count: int
    cpu_count: int  # Of each worker.
    task_ms: int | None  # Replaces the scenario's own value.

    def start_cluster(self, *scheduler_arguments: str, task_ms: int = 0, spare_worker_count: int = 0) -> None:
        self.cluster.start_scheduler(*scheduler_arguments)
        options = f"--cpus {self.cpu_count} --disk-limit {6 * self.cpu_count}GiB --spare-workers {spare_worker_count}"
        task_ms = task_ms if self.task_ms is None else self.task_ms
        self.cluster.start_workers(self.worker_count, "--task-ms", task_ms, *options.split())

    def generate_job(self, arguments: str = "") -> Path:
        """Returns the full workload, or the campaign for these arguments of generate_campaign.py."""
        arguments = arguments or f"--cohorts {round(5000 * self.scale)} --outputs-per-region 2 --batch-size 25"
        return self.run_generator("generate_campaign.py", arguments)

    def run_generator(self, script: str, arguments: str) -> Path:
        words = [*arguments.split(), "--seed", str(self.seed)]
        path = self.job_directory / ("-".join(word.lstrip("-") for word in words) + ".jsonl")
        if not path.exists():
            with path.with_suffix(".tmp").open("w") as stream:
                generator = REPOSITORY / "bench" / script
                subprocess.run([sys.executable, generator, "--program", "task", *words], stdout=stream, check=True)
            path.with_suffix(".tmp").rename(path)
        return path

    def submit_job(self) -> tuple[int, int]:
        """Returns the id and the task count of the full workload."""
        job_id = self.cluster.submit(self.generate_job())
        return job_id, sum(self.cluster.get_status(job_id)["task_counts"].values())


def summarize_process(cluster: EmulatedCluster) -> Figures:
    metrics = cluster.get_metrics()
    return {
        "cpu_s": metrics["process_cpu_seconds_total"],
        "loop_cpu_s": metrics["loop_cpu_seconds_total"],
        "peak_memory_mib": metrics["process_peak_memory_bytes"] / MIB,
        "longest_turn_ms": 1000 * metrics["loop_longest_turn_seconds"],
        "longest_turn_cpu_ms": 1000 * metrics["loop_longest_turn_cpu_seconds"],
        "snapshot_count": metrics["journal_snapshots_total"],
    }
