"""WDL's standard library: miniwdl's, with our file access and with corrections."""

from __future__ import annotations

import hashlib
import os
import re
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from WDL import Expr, StdLib, Value


def _divide_numbers(left: Any, right: Any) -> Any:
    """miniwdl rounds every quotient down, even that of two Floats."""
    if isinstance(left, float):
        return left / right
    return abs(left) // abs(right) * (1 if (left < 0) == (right < 0) else -1)


def _compute_remainder(left: Value.Int, right: Value.Int) -> Value.Int:
    return Value.Int(left.value - right.value * _divide_numbers(left.value, right.value))


def _check_json_keys(value: Value.Base) -> Value.Base:
    if isinstance(value, Value.Map) and not all(isinstance(key, Value.String) for key, _ in value.value):
        raise ValueError(f"JSON needs String keys, and the value is of type {value.type}")
    for child in value.children:
        _check_json_keys(child)
    return value


class _WriteFunction(StdLib.StaticFunction):
    """A write_* function that writes the resolved path of each File, so that the command can open it."""

    def __init__(self, function: StdLib.StaticFunction, resolve_files: Callable[[Value.Base], Value.Base]) -> None:
        super().__init__(function.name, function.argument_types, function.return_type, function.F)
        self._resolve_files = resolve_files

    def _call_eager(self, expr: Expr.Apply, arguments: list[Value.Base]) -> Value.Base:
        return super()._call_eager(expr, [self._resolve_files(argument) for argument in arguments])


class Library(StdLib.TaskOutputs):
    """`resolve_path` maps the value of a File to a path that this process can open."""

    def __init__(self, wdl_version: str, write_directory: str, resolve_path: Callable[[str], str]) -> None:
        super().__init__(wdl_version, write_directory)  # type: ignore[no-untyped-call]
        self._resolve_path = resolve_path
        self._div = StdLib._ArithmeticOperator("/", _divide_numbers)
        self._override_static("_rem", _compute_remainder)
        self._override_static("read_string", self._read_string)
        for name in ("read_int", "read_float"):
            self._override_static(name, partial(self._read_number, vars(self)[name].F))
        write_json = vars(self)["write_json"].F
        self._override_static("write_json", lambda value: write_json(_check_json_keys(value)))

    def resolve_files(self, value: Value.Base) -> Value.Base:
        return Value.rewrite_paths(value, lambda file: self._devirtualize_filename(file.value))

    def resolve_written_paths(self) -> None:
        """Makes the write_* functions resolve paths. Inside a task, the values are resolved already."""
        for name in ("write_lines", "write_tsv", "write_map", "write_json"):
            setattr(self, name, _WriteFunction(getattr(self, name), self.resolve_files))

    def _read_string(self, file: Value.File) -> Value.String:
        """Strips every trailing line break, where miniwdl strips one."""
        return Value.String(Path(self._devirtualize_filename(file.value)).read_bytes().decode().rstrip("\r\n"))

    def _read_number(self, read_value: Callable[[Value.File], Value.Base], file: Value.File) -> Value.Base:
        text = self._read_string(file).value.strip()
        if re.fullmatch(r"[-+]?0[0-9]+", text):
            raise ValueError(f"text={text!r} has a leading zero, so it may be octal or decimal")
        return read_value(file)

    def _devirtualize_filename(self, filename: str) -> str:
        return filename if os.path.dirname(filename) == self._write_dir else self._resolve_path(filename)

    def _virtualize_filename(self, filename: str) -> str:
        """Names a written file after its content, so that a rerun produces the same value."""
        path = Path(filename)
        return str(path.replace(path.with_name(hashlib.sha256(path.read_bytes()).hexdigest()[:32])))
