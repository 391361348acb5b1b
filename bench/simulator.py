"""Runs `handoff_simulator performance` and reads its figures."""

from __future__ import annotations

import functools
import hashlib
import os
import re
import shlex
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

BUILD_DIRECTORY = Path(__file__).resolve().parent.parent / "build"
DEFAULT_PROGRAM = os.path.relpath(BUILD_DIRECTORY / "handoff_simulator")
TIMEOUT_ERROR = "no result within the real-time limit"


@dataclass(frozen=True)
class Run:
    command: str  # For the job in job.jsonl.
    error: str  # Empty if the job finished.
    figures: dict[str, float]

    @property
    def has_timed_out(self) -> bool:
        return self.error.startswith(TIMEOUT_ERROR)

    @property
    def makespan_seconds(self) -> float:
        return self.figures["makespan_s"]

    @property
    def bound_seconds(self) -> float:
        """Work over CPUs plus the critical path, both at the workers' mean speed."""
        return (self.figures["work_bound_s"] + self.figures["critical_path_s"]) * self.figures["mean_slowdown"]

    @property
    def remote_bound_seconds(self) -> float:
        """Like bound_seconds, plus the time of the transfers if no task ran beside its inputs."""
        return self.bound_seconds + self.figures["remote_link_s"] + self.path_delay_seconds

    @property
    def path_delay_seconds(self) -> float:
        return self.figures["remote_path_s"] - self.figures["critical_path_s"]

    @property
    def is_compute_limited(self) -> bool:
        """Whether transfers would matter little even if no task ran beside its inputs."""
        return max(self.figures["remote_link_s"], 4 * self.path_delay_seconds) <= self.bound_seconds


@functools.cache
def hash_program(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


@dataclass(frozen=True)
class Simulator:
    """A program with options, such as a policy. Its outputs are kept in `cache_directory`, if there is one."""

    program: str
    options: tuple[str, ...] = ()
    cache_directory: Path | None = None
    timeout_seconds: float = 3600

    def make_variant(self, text: str) -> Simulator:
        """Returns the simulator for "[PROGRAM] [OPTION]...", by default with this one's program."""
        words = shlex.split(text)
        program = self.program if not words or words[0].startswith("-") else words.pop(0)
        return Simulator(program, tuple(words), self.cache_directory, self.timeout_seconds)

    def run_job(self, job: str, options: list[str]) -> Run:
        options = [*options, *self.options]
        command = shlex.join([self.program, "performance", "job.jsonl", *options])
        key = hashlib.sha256(repr((hash_program(self.program), options, job)).encode()).hexdigest()
        cache_path = self.cache_directory and self.cache_directory / key
        if cache_path and cache_path.exists():
            return parse_output(command, cache_path.read_text())
        output = self.capture_output(job, options)
        if cache_path and output.startswith("state="):
            cache_path.write_text(output)
        return parse_output(command, output)

    def capture_output(self, job: str, options: list[str]) -> str:
        with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as job_file:
            job_file.write(job)
            job_file.flush()
            command = [self.program, "performance", job_file.name, *options]
            try:
                result = subprocess.run(command, capture_output=True, text=True, timeout=self.timeout_seconds)
            except subprocess.TimeoutExpired:
                return f"{TIMEOUT_ERROR} of {self.timeout_seconds} s"
        return result.stdout + result.stderr or f"exit_code={result.returncode}"


def parse_output(command: str, output: str) -> Run:
    if not output.startswith("state=finished"):
        return Run(command, output[max(0, output.find("error:")) :].strip().splitlines()[0], {})
    return Run(command, "", {name: float(value) for name, value in re.findall(r"(\w+)=([\d.]+)", output)})
