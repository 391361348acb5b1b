"""A temporary `handoff cluster start` for the measurement scripts."""

import argparse
import contextlib
import json
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

TIMEOUT_SECONDS = 120


def build_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[1] / "build" / "handoff")
    parser.add_argument("--repeats", type=int, default=20)
    return parser


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition={condition} is false after {TIMEOUT_SECONDS} s")
        time.sleep(0.05)


@dataclass
class LocalCluster:
    binary: Path
    directory: Path

    def run_command(self, *arguments: object) -> str:
        command = [self.binary, *map(str, arguments), "--access", self.directory / "access"]
        return subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True).stdout

    def submit_tasks(self, *tasks: dict[str, object]) -> None:
        path = self.directory / "job.jsonl"
        path.write_text("".join(json.dumps(task) + "\n" for task in tasks))
        self.run_command("submit", path)


@contextlib.contextmanager
def start_cluster(binary: Path, *arguments: object) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(binary, Path(directory))
        cluster.run_command("cluster", "start", "--directory", cluster.directory / "cluster", *arguments)
        try:
            yield cluster
        finally:
            cluster.run_command("cluster", "stop", "--directory", cluster.directory / "cluster")
