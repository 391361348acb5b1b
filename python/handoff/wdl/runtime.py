"""Translates the `runtime` section of a task. Attributes that are not named here are hints, and are ignored."""

from __future__ import annotations

import math
import os
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from WDL import Expr, Tree

from handoff.wdl.call_runner import RUNNER_MEMORY_BYTES
from handoff.wdl.documents import make_error
from handoff.wdl.library import parse_size
from handoff.wdl.paths import make_absolute
from handoff.wdl.terms import Constant, Failure, Term

# If `memory` depends on a call, the runner fails at once until an attempt has enough.
_MEMORY_STEPS_BYTES = [(1 << exponent) + RUNNER_MEMORY_BYTES for exponent in range(30, 39)]
IMAGE_ATTRIBUTES = ("container", "docker")


@dataclass
class Requirements:
    """`failures` are errors in attributes of a call that may be skipped."""

    cpu_count: int | None
    memory_steps_bytes: list[int]
    needs_gpu: bool
    retry_count: int
    image: str | None
    failures: list[Term]

    @property
    def has_unknown_memory(self) -> bool:
        return len(self.memory_steps_bytes) > 1


def _parse_boolean(value: Any) -> bool:
    if not isinstance(value, bool):
        raise ValueError("expected a Boolean")
    return value


def _parse_image(value: Any) -> str:
    """Returns the `container` of a job file for the first supported image of an array, or for a String."""
    for name in map(str, value if isinstance(value, list) else [value]):
        if name.startswith(("/", "./", "../", "file://")) or (name.endswith(".sif") and "://" not in name):
            path = make_absolute(name.removeprefix("file://"))
            if not os.path.exists(path):
                raise ValueError(f"path={path!r} does not exist")
            return path
        if name and "://" not in name.removeprefix("docker://"):
            return "docker://" + name.removeprefix("docker://")
    raise ValueError("expected the name of a Docker image, or a path")


def _check_disks(disks: Expr.Base, term: Term) -> None:
    """The size is a hint, but a command may rely on a mount point."""
    if isinstance(term, Constant):
        entries = term.value.json if isinstance(term.value.json, list) else str(term.value.json).split(",")
    else:
        entries = str(disks).strip("\"'[").split(",")
    if any(str(entry).strip(" \"'").startswith("/") for entry in entries):
        raise make_error(disks, f"disks={disks} has a mount point, which is not supported")


def compute_requirements(
    task: Tree.Task, overrides: dict[str, Term], fold_expression: Callable[[Expr.Base], Term], uses_containers: bool
) -> Requirements:
    """`overrides` has the attributes that the inputs file sets."""
    failures: list[Term] = []

    def parse_attribute(name: str, parse_value: Callable[[Any], Any], value_if_unknown: Any = None) -> Any:
        if name not in overrides and name not in task.runtime:
            return None
        term = overrides[name] if name in overrides else fold_expression(task.runtime[name])
        node = task.runtime.get(name, task)
        if isinstance(term, Failure):
            failures.append(term)
            return None
        if not isinstance(term, Constant):
            if value_if_unknown is not None:
                return value_if_unknown
            advice = f"set WORKFLOW.CALL.runtime.{name} in the inputs file"
            raise make_error(node, f"{name} of task {task.name} must be known before the run; {advice}")
        try:
            return None if term.value.json is None else parse_value(term.value.json)
        except (TypeError, ValueError) as error:
            raise make_error(node, f"{name}={term.value} is invalid: {error}") from error

    if "disks" in task.runtime:
        _check_disks(task.runtime["disks"], overrides.get("disks") or fold_expression(task.runtime["disks"]))
    image_names = [
        name for source in (overrides.keys(), task.runtime.keys()) for name in IMAGE_ATTRIBUTES if name in source
    ]
    memory_steps_bytes = parse_attribute(
        "memory", lambda value: [parse_size(value) + RUNNER_MEMORY_BYTES], _MEMORY_STEPS_BYTES
    )
    return Requirements(
        cpu_count=parse_attribute("cpu", lambda value: max(1, math.ceil(float(value)))),
        memory_steps_bytes=memory_steps_bytes or [],
        needs_gpu=bool(parse_attribute("gpu", _parse_boolean)),
        retry_count=parse_attribute("maxRetries", int) or 0,
        image=parse_attribute(image_names[0], _parse_image) if image_names and uses_containers else None,
        failures=failures,
    )
