#!/usr/bin/env python3
"""Measures what one worker spends on a reference that a chain of empty tasks declares as its input."""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

# The path of the bytes below out/, their count, and the number of consumers.
CASES = [("r", 10_000, 500), ("r", 2_000_000, 500), ("r", 500_000_000, 12), ("r/x", 500_000_000, 12)]


def measure_case(binary: str, directory: Path, path: str, size_bytes: int, task_count: int) -> str:
    producer = f"mkdir -p $(dirname out/{path}); head -c {size_bytes} /dev/urandom > out/{path}"
    commands = [
        f": > {directory}/start",
        *[":"] * (task_count - 1),
        f"grep -h rchar /proc/$PPID/task/*/io > {directory}/end",
    ]
    tasks: list[dict[str, object]] = [{"name": "t0", "command": f"{producer}; : > out/x", "outputs": ["r", "x"]}]
    for index, command in enumerate(commands):
        inputs = [f"t{index}/x", "t0/r"] if index else ["t0/x"]
        tasks.append({"name": f"t{index + 1}", "command": f"{command}; : > out/x", "inputs": inputs, "outputs": ["x"]})
    job_path = directory / "job.jsonl"
    job_path.write_text("\n".join(map(json.dumps, tasks)))
    subprocess.run([binary, "run", job_path, "--local", "1"], check=True, capture_output=True)
    elapsed_s = (directory / "end").stat().st_mtime - (directory / "start").stat().st_mtime
    read_bytes = sum(map(int, (directory / "end").read_text().split()[1::2]))
    return f"ms_per_task={1000 * elapsed_s / task_count:.2f} pass_count={read_bytes / size_bytes:.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", nargs="?", default="build/handoff")
    binary = parser.parse_args().binary
    for path, size_bytes, task_count in CASES:
        with tempfile.TemporaryDirectory() as directory:
            figures = measure_case(binary, Path(directory), path, size_bytes, task_count)
        print(f"{'directory' if '/' in path else 'file'} size_bytes={size_bytes} task_count={task_count} {figures}")


if __name__ == "__main__":
    main()
