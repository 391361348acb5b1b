"""WDL's standard library: miniwdl's, with our file access and with corrections."""

from __future__ import annotations

import hashlib
import io
import os
import re
from collections.abc import Callable
from functools import lru_cache
from typing import IO, Any

from WDL import Expr, StdLib, Type, Value

from handoff.wdl.values import parse_float, parse_integer

# Outside a task, the value of a File that a call has written starts with this.
CALL_FILE_PREFIX = "/handoff-call/"
_UNIT_SIZES = {"B": 1} | {
    f"{prefix}{infix}{suffix}": base**exponent
    for exponent, prefix in enumerate("KMGT", 1)
    for infix, base in (("", 1000), ("i", 1024))
    for suffix in ("", "B")
}


def check_text(text: str) -> str:
    """Raises if `text` has the value of a call's File, which is no path."""
    if CALL_FILE_PREFIX in text:
        value = re.split(r"[\s\"']", text[text.index(CALL_FILE_PREFIX) :], maxsplit=1)[0]
        raise ValueError(
            f"the workflow has built the String {value} from a File of a call, and it names no file that is "
            "available here; declare that file as a File, or use basename()"
        )
    return text


def rewrite_texts(value: Value.Base, rewrite: Callable[[str], str]) -> Value.Base:
    """Applies `rewrite` to a String that has the value of a call's File, or to each such item of an array."""
    if isinstance(value, Value.Array) and isinstance(value.type, Type.Array):
        return Value.Array(value.type.item_type, [rewrite_texts(item, rewrite) for item in value.value])
    return (
        Value.String(rewrite(value.value)) if type(value) is Value.String and CALL_FILE_PREFIX in value.value else value
    )


def _get_unit_size(unit: str) -> int:
    for name, size_bytes in _UNIT_SIZES.items():
        if name.lower() == unit.lower():
            return int(size_bytes)
    raise ValueError(f"unit={unit!r} is not one of {', '.join(_UNIT_SIZES)}")


@lru_cache
def parse_size(value: Any) -> int:
    """Returns the bytes of an Int, or of a String such as "2.5 GiB"."""
    match = re.fullmatch(r"\s*(\d+\.?\d*|\.\d+)\s*([A-Za-z]*)\s*", str(value))
    if not match:
        raise ValueError("expected a number and a unit")
    return int(float(match[1]) * _get_unit_size(match[2] or "B"))


def _divide_numbers(left: Any, right: Any) -> Any:
    """miniwdl rounds every quotient down, even that of two Floats."""
    if isinstance(left, float):
        return left / right
    return abs(left) // abs(right) * (1 if (left < 0) == (right < 0) else -1)


def _compute_remainder(left: Value.Int, right: Value.Int) -> Value.Int:
    return Value.Int(left.value - right.value * _divide_numbers(left.value, right.value))


def _get_basename(path: Value.String, suffix: Value.Base | None = None) -> Value.String:
    """miniwdl removes the whole name for an empty `suffix`."""
    return Value.String(os.path.basename(path.value).removesuffix((suffix and suffix.value) or ""))


def _check_json_keys(value: Value.Base) -> Value.Base:
    if isinstance(value, Value.Map) and not all(isinstance(key, Value.String) for key, _ in value.value):
        raise ValueError(f"JSON needs String keys, and the value is of type {value.type}")
    for child in value.children:
        _check_json_keys(child)
    return value


class FileAccess:
    """Maps the values of Files to paths. The write_* functions create their files in `write_directory`."""

    def __init__(self, write_directory: str) -> None:
        self.write_directory = write_directory

    def get_readable_path(self, value: str) -> str:
        """Returns a path that this process can open."""
        return value

    def get_size(self, value: str) -> int:
        return os.path.getsize(self.get_readable_path(value))

    def get_visible_path(self, value: str) -> str:
        """Returns the path or the URL at which the receiver of the value, a command or the user, finds the file."""
        return value

    def get_written_value(self, name: str) -> str:
        """Returns the value of the file `name` of `write_directory`."""
        return f"{self.write_directory}/{name}"

    def make_visible(self, value: Value.Base) -> Value.Base:
        return Value.rewrite_paths(value, lambda file: self.get_visible_path(file.value))


class _WriteFunction(StdLib.StaticFunction):
    """A write_* function that writes the visible path of each File, so that the reader can open it."""

    def __init__(self, function: StdLib.StaticFunction, files: FileAccess) -> None:
        super().__init__(function.name, function.argument_types, function.return_type, function.F)
        self._files = files

    def _call_eager(self, expr: Expr.Apply, arguments: list[Value.Base]) -> Value.Base:
        return super()._call_eager(expr, [self._files.make_visible(argument) for argument in arguments])


class _SizeFunction(StdLib.EagerFunction):
    """Needs no local copy of the files. Only the parser's own library infers types."""

    def __init__(self, files: FileAccess) -> None:
        self._files = files

    def infer_type(self, expr: Expr.Apply) -> Type.Base:
        return Type.Float()

    def _call_eager(self, expr: Expr.Apply, arguments: list[Value.Base]) -> Value.Base:
        files = arguments[0].value if isinstance(arguments[0], Value.Array) else arguments[:1]
        size_bytes = sum(self._files.get_size(file.value) for file in files if file.value is not None)
        return Value.Float(size_bytes / (_get_unit_size(arguments[1].value) if arguments[1:] else 1))


class Library(StdLib.TaskOutputs):
    """Has the functions of WDL 1.1. The type check has limited each document to those of its own version."""

    def __init__(self, files: FileAccess) -> None:
        super().__init__("1.1", files.write_directory)  # type: ignore[no-untyped-call]
        self.files = files
        self._div = StdLib._ArithmeticOperator("/", _divide_numbers)
        self._override_static("_rem", _compute_remainder)
        self._override_static("read_string", self._read_string)
        self._override_static("read_int", lambda file: parse_integer(self._read_string(file).value))
        self._override_static("read_float", lambda file: parse_float(self._read_string(file).value))
        write_json = vars(self)["write_json"].F
        self._override_static("write_json", lambda value: write_json(_check_json_keys(value)))
        for name in ("write_lines", "write_tsv", "write_map", "write_json"):
            setattr(self, name, _WriteFunction(getattr(self, name), files))
        self._override_static("basename", _get_basename)
        vars(self)["size"] = _SizeFunction(files)

    def _read_string(self, file: Value.File) -> Value.String:
        """Strips every trailing line break, where miniwdl strips one."""
        with open(self._devirtualize_filename(file.value), "rb") as stream:
            return Value.String(stream.read().decode("utf-8-sig").rstrip("\r\n"))

    def _read(self, parse: Callable[[str], Value.Base]) -> Callable[[Value.File], Value.Base]:
        """miniwdl uses the encoding of the locale, and keeps the byte order mark that spreadsheets write."""

        def read_value(file: Value.File) -> Value.Base:
            with open(self._devirtualize_filename(file.value), encoding="utf-8-sig") as stream:
                return parse(stream.read())

        return read_value

    def _devirtualize_filename(self, filename: str) -> str:
        return self.files.get_readable_path(filename)

    def _write(self, serialize: Callable[[Value.Base, IO[bytes]], None]) -> Callable[[Value.Base], Value.File]:
        """Names a written file after its content, so that a rerun produces the same value."""

        def write_value(value: Value.Base) -> Value.File:
            serialize(value, buffer := io.BytesIO())
            check_text(buffer.getvalue().decode())
            name = hashlib.sha256(buffer.getvalue()).hexdigest()[:32]
            os.makedirs(self.files.write_directory, exist_ok=True)
            with open(f"{self.files.write_directory}/{name}", "wb") as stream:
                stream.write(buffer.getvalue())
            return Value.File(self.files.get_written_value(name))

        return write_value
