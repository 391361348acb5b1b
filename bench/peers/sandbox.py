"""Runs a task for the peers that keep objects in memory, Dask and Ray."""

from __future__ import annotations

import mmap
import os
import shutil
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy

from workload import Task, list_attempt_numbers

Payload = Any  # bytes or numpy.ndarray

WORKER_DIRECTORY_VARIABLE = "PEER_WORKER_DIRECTORY"
# Dask and Ray deserialize arrays without a copy, but bytes have the lower cost per object.
MIN_ARRAY_BYTES = 100_000


def read_payload(path: Path, use_mmap: bool) -> Payload:
    if path.stat().st_size < MIN_ARRAY_BYTES:
        return path.read_bytes()
    if not use_mmap:
        return numpy.fromfile(path, numpy.uint8)
    with open(path, "rb") as stream:
        mapping = mmap.mmap(stream.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ)
    return numpy.frombuffer(mapping, numpy.uint8)


def write_payload(path: Path, payload: Payload) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(payload)


def run_in_sandbox(task: Task, inputs: Sequence[Payload], use_mmap: bool = False) -> list[Payload]:
    """Writes `inputs` to a new sandbox, runs the command with retries and returns its outputs."""
    sandbox = Path(tempfile.mkdtemp(dir=os.environ[WORKER_DIRECTORY_VARIABLE]))
    try:
        for path, payload in zip(task["inputs"], inputs, strict=True):
            write_payload(sandbox / "in" / path, payload)
        for attempt in list_attempt_numbers(task):
            (sandbox / "out").mkdir()
            environment = {"PATH": os.environ["PATH"], "HANDOFF_ATTEMPT": str(attempt)}
            exit_code = subprocess.call(task["command"], cwd=sandbox, env=environment)
            if exit_code == 0:
                return [read_payload(sandbox / "out" / output, use_mmap) for output in task["outputs"]]
            shutil.rmtree(sandbox / "out")
        raise RuntimeError(f"task {task['name']} failed with exit code {exit_code} on attempt {attempt}")
    finally:
        shutil.rmtree(sandbox)
