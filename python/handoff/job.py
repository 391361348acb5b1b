"""A task graph that is written as a JSON Lines job file. The `handoff` program validates it."""

from __future__ import annotations

import json
import os
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from numbers import Integral
from pathlib import Path
from typing import Any, Literal


@dataclass(frozen=True)
class Task:
    """A task of a Job. Its methods return values for the `inputs` of other tasks."""

    name: str

    def get_output(self, output_name: str) -> str:
        return f"{self.name}/{output_name}"

    def get_all_outputs(self) -> str:
        return self.get_output("*")


def _to_json_value(value: Any) -> Any:
    """Converts paths, NumPy's integers, mappings and iterables, for which `json` has no encoding."""
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if isinstance(value, Integral):
        return int(value)
    # The order of a set of strings differs between processes, and would outdate results.
    if isinstance(value, set | frozenset):
        return sorted(value)
    return dict(value) if isinstance(value, Mapping) else list(value)


def _format_line(keys: Mapping[str, Any]) -> str:
    present_keys = {key: value for key, value in keys.items() if value is not None}
    return json.dumps(present_keys, default=_to_json_value, separators=(",", ":")) + "\n"


class Job:
    """A graph of tasks. Parameters have the names and meanings of the job file's keys; None selects the default."""

    def __init__(self, name: str, *, priority: int = 0, max_failed_tasks: int | None = None) -> None:
        self._keys = {"name": name, "priority": priority, "max_failed_tasks": max_failed_tasks}
        self._files: dict[str, Path] = {}
        self._task_lines: list[str] = []

    def add_file(self, name: str, path: str | os.PathLike[str]) -> str:
        """Declares a local file or directory, and returns its value for `inputs`. `path` is resolved now."""
        if name in self._files:
            raise ValueError(f"duplicate file name {name!r}, first used for path {self._files[name]}")
        self._files[name] = Path(path).absolute()
        return f"files/{name}"

    def add_task(
        self,
        name: str,
        command: str | Iterable[str | os.PathLike[str]],
        *,
        inputs: Iterable[str] | None = None,
        outputs: Iterable[str] | None = None,
        results: Iterable[str] | None = None,
        cpus: int | None = None,
        memory: int | str | None = None,
        disk: int | str | None = None,
        retries: int | None = None,
        timeout: float | str | None = None,
        env: Mapping[str, str] | None = None,
        rerun: Literal["consistent", "equivalent", "never"] | None = None,
        wrapper: str | Iterable[str] | None = None,
        keep_logs: bool | None = None,
        array: str | None = None,
        max_concurrent: int | None = None,
    ) -> Task:
        """Adds a task. A string `command` runs under bash; any other is the list of a program's arguments."""
        keys = {
            "name": name,
            "command": command,
            "inputs": inputs,
            "outputs": outputs,
            "results": results,
            "cpus": cpus,
            "memory": memory,
            "disk": disk,
            "retries": retries,
            "timeout": timeout,
            "env": env,
            "rerun": rerun,
            "wrapper": wrapper,
            "keep_logs": keep_logs,
            "array": array,
            "max_concurrent": max_concurrent,
        }
        self._task_lines.append(_format_line(keys))
        return Task(name)

    def write_file(self, path: str | os.PathLike[str]) -> None:
        """Writes the job as JSON Lines: line N is the Nth task, and the last line has the keys of the job."""
        with open(path, "w", encoding="utf-8") as stream:
            stream.writelines(self._task_lines)
            stream.write(_format_line({**self._keys, "files": self._files}))
