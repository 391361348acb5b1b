"""Translates the `runtime` section of a task. Attributes that are not named here are hints, and are ignored."""

from __future__ import annotations

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from WDL import Expr, Tree
from WDL._util import parse_byte_size

from handoff.wdl.documents import make_error
from handoff.wdl.terms import Constant, Term

# The runner's interpreter counts toward the task's memory limit.
_RUNNER_MEMORY_BYTES = 128 << 20


@dataclass
class Requirements:
    """`image_expression` is set if the task names an image, and `image` is then its text."""

    cpu_count: int | None
    memory_bytes: int | None
    needs_gpu: bool
    retry_count: int
    image_expression: Expr.Base | None
    image: str | None


def _parse_memory(value: Any) -> int:
    return (value if isinstance(value, int) else parse_byte_size(str(value))) + _RUNNER_MEMORY_BYTES


def _parse_boolean(value: Any) -> bool:
    if not isinstance(value, bool):
        raise ValueError("expected a Boolean")
    return value


def _check_disks(disks: Expr.Base, term: Term) -> None:
    """The size is a hint, but a command may rely on a mount point."""
    if isinstance(term, Constant):
        entries = term.value.json if isinstance(term.value.json, list) else str(term.value.json).split(",")
    else:
        entries = str(disks).strip("\"'[").split(",")
    if any(str(entry).strip(" \"'").startswith("/") for entry in entries):
        raise make_error(disks, f"disks={disks} has a mount point, which is not supported")


def compute_requirements(task: Tree.Task, fold_expression: Callable[[Expr.Base], Term]) -> Requirements:
    def parse_attribute(name: str, parse_value: Callable[[Any], Any]) -> Any:
        if name not in task.runtime:
            return None
        term = fold_expression(task.runtime[name])
        if not isinstance(term, Constant):
            raise make_error(task.runtime[name], f"{name} of task {task.name} must be known before the run")
        try:
            return None if term.value.json is None else parse_value(term.value.json)
        except (TypeError, ValueError) as error:
            raise make_error(task.runtime[name], f"{name}={term.value} is invalid: {error}") from error

    if "disks" in task.runtime:
        _check_disks(task.runtime["disks"], fold_expression(task.runtime["disks"]))
    image_expression, image = task.runtime.get("container", task.runtime.get("docker")), None
    if image_expression is not None:
        term = fold_expression(image_expression)
        image = str(term.value.json if isinstance(term, Constant) else image_expression)
    return Requirements(
        cpu_count=parse_attribute("cpu", lambda value: max(1, math.ceil(float(value)))),
        memory_bytes=parse_attribute("memory", _parse_memory),
        needs_gpu=bool(parse_attribute("gpu", _parse_boolean)),
        retry_count=parse_attribute("maxRetries", int) or 0,
        image_expression=image_expression,
        image=image,
    )
