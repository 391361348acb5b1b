"""WDL's standard library: miniwdl's, with our file access and with corrections."""

from __future__ import annotations

import hashlib
import io
import json
import os
import re
from collections.abc import Callable, Iterator
from functools import lru_cache
from typing import IO, Any

from WDL import Env, Expr, StdLib, Type, Value

from handoff.wdl.paths import split_location
from handoff.wdl.terms import SCOPE_BINDING, WrittenFile
from handoff.wdl.values import parse_float, parse_integer

# Outside a task, the value of a File that a call has written starts with this.
CALL_FILE_PREFIX = "/handoff-call/"
_WRITTEN_FILE_PREFIX = f"{CALL_FILE_PREFIX}_written/"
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


def list_strings(value: Value.Base) -> Iterator[Value.String]:
    """Yields the Strings within `value` that are no Files."""
    if type(value) is Value.String:
        yield value
    for child in value.children:
        yield from list_strings(child)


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


def _check_json_keys(value: Value.Base) -> Value.Base:
    if isinstance(value, Value.Map) and not all(isinstance(key, Value.String) for key, _ in value.value):
        raise ValueError(f"JSON needs String keys, and the value is of type {value.type}")
    for child in value.children:
        _check_json_keys(child)
    return value


def _serialize_json(value: Value.Base, stream: IO[bytes]) -> None:
    stream.write(json.dumps(_check_json_keys(value).json).encode())


_SERIALIZERS: dict[str, tuple[Type.Base, Callable[[Value.Base, IO[bytes]], None]]] = {
    "write_lines": (Type.Array(Type.String()), StdLib._serialize_lines),
    "write_tsv": (Type.Array(Type.Array(Type.String())), StdLib._serialize_tsv),
    "write_map": (Type.Map((Type.Any(), Type.Any())), StdLib._serialize_map),
    "write_json": (Type.Any(), _serialize_json),
}


def _serialize_file(file: WrittenFile) -> bytes:
    argument_type, serialize_value = _SERIALIZERS[file.function_name]
    serialize_value(file.argument.coerce(argument_type), buffer := io.BytesIO())
    return buffer.getvalue()


class FileAccess:
    """Maps the values of Files to paths. A file of `written_files` is created only for a receiver of its path."""

    def __init__(self, written_files: dict[str, WrittenFile]) -> None:
        self.written_files = written_files

    def get_readable_path(self, value: str) -> str:
        """Returns a path that this process can open. `value` is not in `written_files`."""
        return value

    def get_visible_path(self, value: str) -> str:
        """Returns the path or the URL at which the receiver of the value, a command or the user, finds the file."""
        return value

    def translate_text(self, text: str) -> str:
        """Replaces the values of calls' Files in `text` with their visible paths, where that is possible."""
        return text

    def open_file(self, value: str) -> IO[bytes]:
        """In a written file, an expression sees the values of Files, which are valid in every task."""
        if value in self.written_files:
            return io.BytesIO(_serialize_file(self.written_files[value]))
        return open(self.get_readable_path(value), "rb")

    def get_size(self, value: str) -> int:
        if value in self.written_files:
            return len(_serialize_file(self.written_files[value]))
        return os.path.getsize(self.get_readable_path(value))

    def add_written_file(self, identity: str, file: WrittenFile) -> str:
        """Returns a value that is the same in a rerun, and differs for another `identity` or other contents."""
        name = hashlib.sha256(f"{identity}\0".encode() + _serialize_file(file)).hexdigest()[:32]
        self.written_files[value := _WRITTEN_FILE_PREFIX + name] = file
        return value

    def render_file(self, file: WrittenFile) -> bytes:
        """Returns the contents with visible paths."""
        contents = _serialize_file(file._replace(argument=self.make_visible(file.argument)))
        check_text(contents.decode())
        return contents

    def make_visible(self, value: Value.Base) -> Value.Base:
        visible_value = Value.rewrite_paths(value, lambda file: self.get_visible_path(file.value))  # A deep copy.
        for string in list_strings(visible_value):
            if CALL_FILE_PREFIX in string.value:
                string.value = self.translate_text(string.value)
        return visible_value


class _WriteFunction(StdLib.Function):
    def __init__(self, files: FileAccess) -> None:
        self._files = files

    def infer_type(self, expr: Expr.Apply) -> Type.Base:
        return Type.File()

    def __call__(self, expr: Expr.Apply, env: Env.Bindings[Value.Base], stdlib: StdLib.Base) -> Value.Base:
        file = WrittenFile(expr.function_name, expr.arguments[0].eval(env, stdlib))
        return Value.File(self._files.add_written_file(f"{env[SCOPE_BINDING].value} {vars(expr)['site_name']}", file))


class _BasenameFunction(StdLib.EagerFunction):
    """A File has the name at which a command gets it. miniwdl removes the whole name for an empty suffix."""

    def infer_type(self, expr: Expr.Apply) -> Type.Base:
        return Type.String()

    def _call_eager(self, expr: Expr.Apply, arguments: list[Value.Base]) -> Value.Base:
        path = arguments[0].coerce(Type.String()).value
        suffix = arguments[1].coerce(Type.String(optional=True)).value if arguments[1:] else None
        name = split_location(path).name if isinstance(arguments[0], Value.File) else os.path.basename(path)
        return Value.String(name.removesuffix(suffix or ""))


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
        super().__init__("1.1", write_dir=os.devnull)  # type: ignore[no-untyped-call]
        self.files = files
        self._div = StdLib._ArithmeticOperator("/", _divide_numbers)
        self._override_static("_rem", _compute_remainder)
        self._override_static("read_string", self._read_string)
        self._override_static("read_int", lambda file: parse_integer(self._read_string(file).value))
        self._override_static("read_float", lambda file: parse_float(self._read_string(file).value))
        vars(self).update(dict.fromkeys(_SERIALIZERS, _WriteFunction(files)))
        vars(self).update(basename=_BasenameFunction(), size=_SizeFunction(files))

    def _read_string(self, file: Value.File) -> Value.String:
        """Strips every trailing line break, where miniwdl strips one."""
        with self.files.open_file(file.value) as stream:
            return Value.String(stream.read().decode("utf-8-sig").rstrip("\r\n"))

    def _read(self, parse: Callable[[str], Value.Base]) -> Callable[[Value.File], Value.Base]:
        """miniwdl uses the encoding of the locale, and keeps the byte order mark that spreadsheets write."""

        def read_value(file: Value.File) -> Value.Base:
            with io.TextIOWrapper(self.files.open_file(file.value), encoding="utf-8-sig") as stream:
                return parse(stream.read())

        return read_value
