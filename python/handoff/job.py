"""A task graph that is written as a JSON Lines job file. The `handoff` program validates it."""

from __future__ import annotations

import json
import math
import os
import re
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from numbers import Integral, Real
from pathlib import Path
from typing import Any, Literal

_ENCODER = json.JSONEncoder(ensure_ascii=False, separators=(",", ":"))


@dataclass(frozen=True)
class Task:
    """A task of a Job. Its methods return values for the `inputs` of other tasks."""

    name: str

    def get_output(self, output_name: str) -> str:
        return f"{self.name}/{output_name}"

    def get_all_outputs(self) -> str:
        return self.get_output("*")


def _to_text(value: Any) -> str:
    """Returns text whose UTF-8 encoding with the error handler surrogateescape is the bytes that `value` stands for."""
    if isinstance(value, bytes | os.PathLike):
        return os.fsencode(value).decode("utf-8", "surrogateescape")
    if not isinstance(value, str):
        raise TypeError(f"expected a string and got {value!r}")
    value.encode("utf-8", "surrogateescape")  # Raises for a surrogate that stands for no byte.
    return value


def _to_json_value(value: Any) -> Any:
    """Converts paths, bytes, NumPy's numbers, mappings and iterables. Raises TypeError or ValueError."""
    if type(value) is str and value.isascii():
        return value
    # A large job has tens of millions of strings in such lists, which need no call each.
    if type(value) in (list, tuple) and set(map(type, value)) <= {str} and "".join(value).isascii():
        return list(value)
    if isinstance(value, str | bytes | os.PathLike):
        return _to_text(value)
    if isinstance(value, Task):
        raise TypeError(f"got the task {value.name!r}; pass its get_output(NAME) or get_all_outputs()")
    if isinstance(value, bool):
        return value
    if isinstance(value, Integral):
        return int(value)
    if isinstance(value, Real) and math.isfinite(value):
        return float(value)
    if isinstance(value, Mapping):
        return {_to_text(key): _to_json_value(member) for key, member in value.items()}
    if not isinstance(value, Iterable):
        raise TypeError(f"{value!r} is not a string, a path, a finite number or a collection of those")
    elements = [_to_json_value(element) for element in value]
    # The order of a set of strings differs between processes, and would outdate results.
    return sorted(elements) if isinstance(value, set | frozenset) else elements


def _to_argument_list(command: object) -> object:
    """A path names a program, and must not become shell text."""
    return [command] if isinstance(command, os.PathLike) else command


def _resolve_path(value: object) -> object:
    """Makes a path absolute, because the job file is written to another directory."""
    if isinstance(value, os.PathLike) or (isinstance(value, str) and value and "://" not in value):
        return Path(os.fsdecode(value)).absolute()
    return value


def _convert_arguments(owner: str, arguments: Mapping[str, Any]) -> dict[str, Any]:
    """Returns the JSON values of the arguments that are not None. An error names `owner` and the argument."""
    values = {}
    for key, value in arguments.items():
        try:
            if value is not None:
                values[key] = _to_json_value(value)
        except (TypeError, ValueError) as error:
            error_type = TypeError if isinstance(error, TypeError) else ValueError
            raise error_type(f"{owner}, argument {key!r}: {error}") from error
    return values


def _format_line(keys: Mapping[str, Any]) -> bytes:
    return _ENCODER.encode(keys).encode("utf-8", "surrogateescape") + b"\n"


def _add_entry(entries: dict[str, str], kind: str, name: str, path: str | os.PathLike[str]) -> None:
    """Adds the absolute form of `path`, or a URL as it is. `kind` is for errors."""
    if name in entries:
        raise ValueError(f"duplicate {kind} name {name!r}, first used for path {entries[name]}")
    values = _convert_arguments(f"{kind} {name!r}", {"name": name, "path": path})
    if not isinstance(values.get("path"), str) or not values["path"]:
        raise ValueError(f"{kind} {name!r}, argument 'path': expected a path and got {path!r}")
    if isinstance(path, os.PathLike) and re.match(r"(s3|https?|file):/", values["path"]):
        raise ValueError(f"{kind} {name!r}, argument 'path': pass a URL as a str, and not as {path!r}")
    is_url = re.match(r"[A-Za-z][A-Za-z0-9+.-]*://", values["path"])
    entries[name] = values["path"] if is_url else _to_text(Path(os.fsdecode(path)).absolute())


class Job:
    """A graph of tasks. Parameters have the names and meanings of the job file's keys; None selects the default."""

    def __init__(
        self,
        name: str,
        *,
        priority: int = 0,
        max_failed_tasks: int | None = None,
        hold_on_failure: str | float | None = None,
        env: Mapping[str, str] | None = None,
        external: Mapping[str, str | os.PathLike[str]] | None = None,
        store: str | Literal[False] | None = None,
        container: str | os.PathLike[str] | Literal[False] | None = None,
        speculate: bool | None = None,
        constant_directory: bool | None = None,
    ) -> None:
        keys = {
            "name": name,
            "priority": priority,
            "max_failed_tasks": max_failed_tasks,
            "hold_on_failure": hold_on_failure,
            "env": env,
            "store": store,
            "container": _resolve_path(container),
            "speculate": speculate,
            "constant_directory": constant_directory,
        }
        self._keys = _convert_arguments(f"job {name!r}", keys)
        self._files: dict[str, str] = {}
        self._task_lines: list[bytes] = []
        if external is not None:
            self._keys["external"] = {}
            for entry_name, path in external.items():
                self.add_external(entry_name, path)

    def add_file(self, name: str, path: str | os.PathLike[str]) -> str:
        """Declares a file or a directory, and returns its value for `inputs`. A local `path` is resolved now.

        A URL must be a str, because Path reduces its two slashes to one.
        """
        _add_entry(self._files, "file", name, path)
        return f"files/{name}"

    def add_external(self, name: str, path: str | os.PathLike[str]) -> str:
        """Declares a path or a URL that tasks read in place, and returns its value for `inputs`, as add_file does."""
        _add_entry(self._keys.setdefault("external", {}), "external input", name, path)
        return f"external/{name}"

    def add_task(
        self,
        name: str,
        command: str | os.PathLike[str] | Iterable[str | os.PathLike[str]],
        *,
        inputs: Iterable[str] | None = None,
        optional_inputs: Iterable[str] | None = None,
        outputs: Iterable[str] | None = None,
        optional_outputs: Iterable[str] | None = None,
        results: Iterable[str] | None = None,
        cpus: int | None = None,
        memory: int | str | Iterable[int | str] | None = None,
        disk: int | str | None = None,
        resources: Mapping[str, int] | None = None,
        retries: int | None = None,
        retry_delay: float | str | None = None,
        timeout: float | str | None = None,
        background: Literal["wait", "unchecked", "kill"] | None = None,
        background_timeout: float | str | None = None,
        env: Mapping[str, str] | None = None,
        rerun: Literal["consistent", "equivalent", "never"] | None = None,
        wrapper: str | os.PathLike[str] | Iterable[str] | None = None,
        container: str | os.PathLike[str] | Literal[False] | None = None,
        keep_logs: bool | None = None,
        copy_inputs: bool | None = None,
        constant_directory: bool | None = None,
        speculate: bool | None = None,
        array: str | None = None,
        max_concurrent: int | None = None,
    ) -> Task:
        """Adds a task. A string `command` runs under bash; any other is the list of a program's arguments."""
        keys = {
            "name": name,
            "command": _to_argument_list(command),
            "inputs": inputs,
            "optional_inputs": optional_inputs,
            "outputs": outputs,
            "optional_outputs": optional_outputs,
            "results": results,
            "cpus": cpus,
            "memory": memory,
            "disk": disk,
            "resources": resources,
            "retries": retries,
            "retry_delay": retry_delay,
            "timeout": timeout,
            "background": background,
            "background_timeout": background_timeout,
            "env": env,
            "rerun": rerun,
            "wrapper": _to_argument_list(wrapper),
            "container": _resolve_path(container),
            "keep_logs": keep_logs,
            "copy_inputs": copy_inputs,
            "constant_directory": constant_directory,
            "speculate": speculate,
            "array": array,
            "max_concurrent": max_concurrent,
        }
        self._task_lines.append(_format_line(_convert_arguments(f"task {name!r}", keys)))
        return Task(name)

    def write_file(self, path: str | os.PathLike[str]) -> None:
        """Writes the job as JSON Lines: line N is the Nth task, and the last line has the keys of the job."""
        with open(path, "wb") as stream:
            stream.writelines(self._task_lines)
            stream.write(_format_line({**self._keys, "files": self._files}))
