"""What the client and the runners exchange, and its JSON encoding.

The encoding omits source positions, so an edit of a document outdates only the calls whose meaning it changes.
"""

from __future__ import annotations

import json
from typing import Any, NamedTuple

from WDL import Error, Expr, Type, Value

from handoff.wdl import terms
from handoff.wdl.terms import Term, WorkflowError, WrittenFile

# These are no WDL identifiers, so they differ from the names of a call's own outputs.
RECORD_OUTPUT = "values.json"
COMPLETION_OUTPUT = "_completion"  # What `after` refers to. Its value is None.
LENGTH_OUTPUT = "_length"  # Of the array of a split task.
WORKFLOW_OUTPUTS_FILE = "outputs.json"
WRITTEN_FILES_DIRECTORY = "written-files"
# The script that starts a call's command, relative to the sandbox.
LAUNCH_SCRIPT = "launch"
# Covers a request and the messages that its task reads. Raise it if a runner would misread those of an earlier release.
_REQUEST_VERSION = 2


class Declaration(NamedTuple):
    name: str
    wdl_type: Type.Base
    expression: Expr.Base | None
    is_input: bool


class TaskDefinition(NamedTuple):
    """A WDL task. Each declaration and each output follows those that it refers to."""

    declarations: list[Declaration]
    command: Expr.Base
    outputs: list[Declaration]
    runtime: dict[str, Expr.Base]
    wdl_version: str


class CallAction(NamedTuple):
    """Runs one shard of a call. `runtime` overrides attributes of the definition.

    `file_outputs` names the outputs that it writes, and tells for each whether it is a directory or the file itself.
    `declared_sources` has the source files that the task's own declarations name.
    """

    definition_input: str
    inputs: dict[str, Term]
    runtime: dict[str, Term]
    has_unknown_memory: bool
    file_outputs: dict[str, bool]
    declared_sources: list[str]


class SplitAction(NamedTuple):
    """Evaluates an array or a condition, and writes a record for each of `item_indexes` that it has.

    With `max_length`, those are all indexes, and a longer array is an error. Unless it `stores_files`, the records
    name the outputs that have the files already.
    """

    term: Term
    item_indexes: list[int]
    max_length: int | None
    records_sizes: bool
    stores_files: bool


class OutputsAction(NamedTuple):
    """Writes the outputs of the workflow to a results URL. `absolute_paths` is for the source files among them."""

    outputs: dict[str, Term]
    results_url: str
    absolute_paths: dict[str, str]
    delivered_outputs: list[str]


class Request(NamedTuple):
    """The work of one task, which fails if one of `prerequisites` cannot be evaluated.

    `file_outputs` has the inputs with files of other tasks, and `source_files` maps paths and URLs to input names.
    `locations` has those of them that are not their own location.
    """

    task_name: str
    wdl_version: str
    action: CallAction | SplitAction | OutputsAction
    prerequisites: list[Term]
    file_outputs: list[str]
    source_files: dict[str, str]
    locations: dict[str, str]


class StoredFile(NamedTuple):
    """A File with the WDL value `value`. `path` is that of its `output`, as TASK/OUTPUT, or is below it.

    `location` decides its name and its siblings for a command.
    """

    value: str
    output: str
    path: str
    size_bytes: int
    location: str


class Record(NamedTuple):
    """The values of a task, by the name of the output. A File may be in several outputs."""

    values: dict[str, Value.Base]
    files: list[StoredFile]
    written_files: dict[str, WrittenFile]


def get_item_output(array_output: str, index: int) -> str:
    """Returns the output in which a call stores one item of an array, for the shard that reads it."""
    return f"{array_output}-{index}"


def get_record_name(output_name: str) -> str:
    """Each item of a split task has its own record, which is absent if the array is shorter."""
    return f"{output_name}.json" if output_name.isdigit() else RECORD_OUTPUT


_CLASSES = {
    f"{module.__name__.rpartition('.')[2]}.{name}": member
    for module in (Expr, Type, Value)
    for name, member in vars(module).items()
    if isinstance(member, type) and member.__module__ == module.__name__
}
_TUPLE_CLASSES: dict[str, Any] = {
    name: member for name, member in (vars(terms) | globals()).items() if hasattr(member, "_fields")
}
_CLASS_NAMES = {member: name for name, member in _CLASSES.items()}
_SCALAR_CLASSES = {"b": Value.Boolean, "i": Value.Int, "f": Value.Float, "s": Value.String, "p": Value.File}
_SCALAR_TAGS: dict[type, str] = {member: tag for tag, member in _SCALAR_CLASSES.items()}
_COLLECTION_CLASSES = {"list": list, "tuple": tuple, "set": set}
_PLAIN_CLASSES = {type(None), bool, int, float, str}
_OMITTED_ATTRIBUTES = ("pos", "_pos", "parent", "referee", "_expr")
_NO_POSITION = Error.SourcePosition("", "", 0, 0, 0, 0)
_JSON_ENCODER = json.JSONEncoder(separators=(",", ":"), check_circular=False)
# The shards of a call share their syntax trees. An entry keeps its node alive, so that the id is not reused.
_ENCODED_EXPRESSIONS: dict[int, tuple[Expr.Base, Any]] = {}


def _encode_object(item: Any) -> Any:
    """Every list of the result starts with a tag that names the type of the object."""
    item_class = type(item)
    if item_class in _PLAIN_CLASSES:
        return item
    if item_class in _SCALAR_TAGS:
        return [_SCALAR_TAGS[item_class], item.value]
    if isinstance(item, (tuple, list)):
        return [item_class.__name__, *map(_encode_object, item)]
    if isinstance(item, dict):
        return {key: _encode_object(member) for key, member in item.items()}
    if isinstance(item, set):
        return ["set", *map(_encode_object, sorted(item))]
    if isinstance(item, str):
        return str(item)  # A token of the parser.
    if id(item) in _ENCODED_EXPRESSIONS:
        return _ENCODED_EXPRESSIONS[id(item)][1]
    # An attribute that has the value of its class is left out.
    attributes = {
        key: member
        for key, member in sorted(vars(item).items())
        if key not in _OMITTED_ATTRIBUTES and getattr(item_class, key, ...) is not member
    }
    data = [_CLASS_NAMES[item_class], *([_encode_object(attributes)] if attributes else [])]
    if isinstance(item, Expr.Base):
        _ENCODED_EXPRESSIONS[id(item)] = (item, data)
    return data


def _decode_object(data: Any) -> Any:
    if isinstance(data, dict):
        return {key: _decode_object(member) for key, member in data.items()}
    if not isinstance(data, list):
        return data
    tag = data[0]
    if tag in _SCALAR_CLASSES:
        return _SCALAR_CLASSES[tag](data[1])
    if tag in _COLLECTION_CLASSES:
        return _COLLECTION_CLASSES[tag](map(_decode_object, data[1:]))
    if tag in _TUPLE_CLASSES:
        return _TUPLE_CLASSES[tag](*map(_decode_object, data[1:]))
    item: Any = object.__new__(_CLASSES[tag])
    vars(item).update(*map(_decode_object, data[1:]))
    if isinstance(item, Expr.Base):
        item.pos = _NO_POSITION
    elif isinstance(item, Value.Base):
        item._expr = None
    return item


def encode_message(message: TaskDefinition | Record) -> str:
    return _JSON_ENCODER.encode(_encode_object(message))


def encode_request(request: Request) -> str:
    return _JSON_ENCODER.encode([_REQUEST_VERSION, _encode_object(request)])


def decode_request(text: str) -> Request:
    """Version 1 has no number. Its jobs lack dependencies and source files, so their results may be wrong."""
    data = json.loads(text)
    if (version := data[0] if isinstance(data[0], int) else 1) != _REQUEST_VERSION:
        raise WorkflowError(
            f"this job has request_version={version}, and this worker's handoff-wdl needs {_REQUEST_VERSION}; install "
            "the same release on the client and the workers, and repeat the handoff-wdl command with --resume"
        )
    request: Request = _decode_object(data[1])
    return request


def read_message(path: str) -> Any:
    with open(path, "rb") as stream:
        return _decode_object(json.load(stream))


def write_record(path: str, record: Record) -> None:
    with open(path, "wb") as stream:
        stream.write(encode_message(record).encode())
