"""What the client and the runners exchange, and its JSON encoding.

The encoding omits source positions, so an edit of a document outdates only the calls whose meaning it changes.
"""

from __future__ import annotations

import json
from dataclasses import dataclass
from typing import Any

from WDL import Error, Expr, Type, Value

from handoff.wdl import terms
from handoff.wdl.terms import Term

# The output that holds a call's CallRecord. It is no WDL identifier, so it differs from the other outputs.
RECORD_OUTPUT = "values.json"


@dataclass
class Declaration:
    name: str
    wdl_type: Type.Base
    expression: Expr.Base | None


@dataclass
class TaskDefinition:
    """A WDL task. Each declaration and each output follows those that it refers to."""

    wdl_version: str
    declarations: list[Declaration]
    command: Expr.Base
    outputs: list[Declaration]
    exit_attributes: dict[str, Expr.Base]


@dataclass
class CallRequest:
    """One shard of a call. It runs only if all `conditions` are true. `local_files` maps paths to input names."""

    task_name: str
    definition_input: str
    inputs: dict[str, Term]
    conditions: list[Term]
    producer_names: list[str]
    file_outputs: set[tuple[str, str]]
    local_files: dict[str, str]


@dataclass
class CallRecord:
    """The outputs of a call. `files` maps each output's name to the paths of its files in that output's directory."""

    values: dict[str, Value.Base]
    files: dict[str, list[str]]


def format_call_path(task_name: str, relative_path: str) -> str:
    """Returns the value of a File output outside any sandbox. It is the same in every attempt."""
    return f"/handoff-call/{task_name}/{relative_path}"


_CLASSES = {
    f"{module.__name__.rpartition('.')[2]}.{name}": member
    for module in (Expr, Type, Value, terms)
    for name, member in vars(module).items()
    if isinstance(member, type) and member.__module__ == module.__name__
} | {member.__name__: member for member in (Declaration, TaskDefinition, CallRequest, CallRecord)}
_CLASS_NAMES = {member: name for name, member in _CLASSES.items()}
_SCALAR_CLASSES = {"b": Value.Boolean, "i": Value.Int, "f": Value.Float, "s": Value.String, "p": Value.File}
_SCALAR_TAGS: dict[type, str] = {member: tag for tag, member in _SCALAR_CLASSES.items()}
_OMITTED_ATTRIBUTES = ("pos", "_pos", "parent", "referee", "_expr")
_NO_POSITION = Error.SourcePosition("", "", 0, 0, 0, 0)


def _encode_object(item: Any) -> Any:
    """Every list of the result starts with a tag that names the type of the object."""
    if item is None or isinstance(item, bool | int | float | str):
        return item
    if type(item) in _SCALAR_TAGS:
        return [_SCALAR_TAGS[type(item)], item.value]
    if isinstance(item, dict):
        return {key: _encode_object(member) for key, member in item.items()}
    if isinstance(item, list | tuple | set):
        return [type(item).__name__, *map(_encode_object, sorted(item) if isinstance(item, set) else item)]
    attributes = {key: member for key, member in sorted(vars(item).items()) if key not in _OMITTED_ATTRIBUTES}
    return [_CLASS_NAMES[type(item)], _encode_object(attributes)]


def _decode_object(data: Any) -> Any:
    if isinstance(data, dict):
        return {key: _decode_object(member) for key, member in data.items()}
    if not isinstance(data, list):
        return data
    tag = data[0]
    if tag in _SCALAR_CLASSES:
        return _SCALAR_CLASSES[tag](data[1])
    if tag in ("list", "tuple", "set"):
        return {"list": list, "tuple": tuple, "set": set}[tag](map(_decode_object, data[1:]))
    item: Any = object.__new__(_CLASSES[tag])
    vars(item).update(_decode_object(data[1]))
    if isinstance(item, Expr.Base):
        item.pos = _NO_POSITION
    elif isinstance(item, Value.Base):
        item._expr = None
    return item


def encode_message(message: TaskDefinition | CallRequest | CallRecord) -> str:
    return json.dumps(_encode_object(message), separators=(",", ":"))


def decode_message(text: str) -> Any:
    return _decode_object(json.loads(text))
