"""Loads a WDL document and its inputs file."""

from __future__ import annotations

import io
import json
import os
import re
import urllib.parse
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import WDL
from WDL import Error, Expr, Tree, Type, Value

from handoff.wdl.paths import is_url, make_absolute
from handoff.wdl.storage import check_source, read_url
from handoff.wdl.terms import WorkflowError, list_paths

# What follows the name of a call in a key of the inputs file that overrides an attribute.
RUNTIME_PREFIX = "runtime."
_RUNTIME_ATTRIBUTES = [
    "container",
    "docker",
    "cpu",
    "memory",
    "gpu",
    "disks",
    "maxRetries",
    "returnCodes",
    "continueOnReturnCode",
    "failOnStderr",
]
_LOAD_ERRORS = (
    Error.SyntaxError,
    Error.ImportError,
    Error.ValidationError,
    Error.MultipleValidationErrors,
    UnicodeError,
)


def make_error(node: Any, message: str) -> WorkflowError:
    """`node` is a node of the syntax tree, or an exception with a position."""
    path = node.pos.abspath
    return WorkflowError(f"{path if is_url(path) else os.path.relpath(path)}:{node.pos.line}: {message}")


def list_members(node: Any) -> Sequence[Any]:
    if isinstance(node, Tree.WorkflowSection):
        return node.body
    return [*(node.inputs or []), *(node.postinputs if isinstance(node, Tree.Task) else node.body)]


def list_named_nodes(node: Any) -> Iterator[Tree.Decl | Tree.Call]:
    """Yields the declarations and the calls of a workflow or a section, at any depth, or else `node` itself."""
    if isinstance(node, Tree.WorkflowSection | Tree.Workflow):
        for child in list_members(node):
            yield from list_named_nodes(child)
    else:
        yield node


def list_calls(name: str, callee: Tree.Workflow | Tree.Task | None) -> Iterator[tuple[str, Tree.Task]]:
    """Yields the qualified name and the task of each call, also those in subworkflows."""
    if isinstance(callee, Tree.Task):
        yield name, callee
        return
    for node in list_named_nodes(callee):
        if isinstance(node, Tree.Call):
            yield from list_calls(f"{name}.{node.name}", node.callee)


def _describe_load_error(error: BaseException) -> str:
    if isinstance(error, Error.MultipleValidationErrors):
        return "\n".join(map(_describe_load_error, error.exceptions))
    text = str(make_error(error, str(error))) if hasattr(error, "pos") else str(error)
    if isinstance(error, Error.ImportError) and error.__cause__:
        return f"{text}\n{_describe_load_error(error.__cause__)}"
    return text


def _check_expressions(node: Any, source_lines: list[str]) -> None:
    """Rejects what miniwdl's type check lets pass. It reads 010 as decimal, and WDL 1.0 as octal."""
    if isinstance(node, Expr.Placeholder):
        wdl_type = node.expr.type
        if any((wdl_type.item_type if isinstance(wdl_type, Type.Array) else wdl_type).parameters):
            raise make_error(node, f"a placeholder cannot turn a value of type {wdl_type} into a String")
    if isinstance(node, Expr.Int) and re.match(r"[-+]?0\d", source_lines[node.pos.line - 1][node.pos.column - 1 :]):
        raise make_error(node, "an Int literal with a leading zero is not supported")
    for child in node.children:
        if not isinstance(child, Tree.Document):
            _check_expressions(child, source_lines)


def _name_write_calls(node: Any, owner_name: str, counts: Counter[str]) -> None:
    """Gives each call of a write_* function a `site_name` that is unique in its task or workflow."""
    if isinstance(node, Tree.Decl | Tree.Call):
        owner_name = node.name
    elif isinstance(node, Expr.Apply) and node.function_name.startswith("write_"):
        counts[owner_name] += 1
        vars(node)["site_name"] = f"{owner_name}/{counts[owner_name]}"
    for child in node.children:
        _name_write_calls(child, owner_name, counts)


def _set_imported_version(node: Any, wdl_version: str) -> None:
    """See get_imported_version."""
    vars(node)["imported_version"] = wdl_version
    for child in node.children:
        _set_imported_version(child, wdl_version)


def _check_document(document: Tree.Document, main_version: str) -> None:
    if document.effective_wdl_version not in ("1.0", "1.1"):
        raise make_error(document, f"version={document.effective_wdl_version} is not supported; use 1.0 or 1.1")
    _check_expressions(document, document.source_lines)
    for callee in (*document.tasks, *filter(None, [document.workflow])):
        _name_write_calls(callee, "", Counter())
        if document.effective_wdl_version != main_version:
            _set_imported_version(callee, document.effective_wdl_version)
    for imported in document.imports:
        assert imported.doc
        _check_document(imported.doc, main_version)


def _load_document(path: str) -> Tree.Document:
    contents_by_url: dict[str, bytes] = {}
    versions: set[str] = set()

    async def read_source(uri: str, search_path: list[str], importer: Tree.Document | None) -> Tree.ReadSourceResult:
        if importer and is_url(importer.pos.abspath) and not is_url(uri):
            scheme, _, base = importer.pos.abspath.partition("://")
            uri = scheme + urllib.parse.urljoin(f"http://{base}", uri).removeprefix("http")
        if not is_url(uri):
            uri = await WDL.resolve_file_import(uri, search_path, importer)
        elif uri not in contents_by_url:
            contents_by_url[uri] = read_url(uri)
        contents = contents_by_url[uri] if is_url(uri) else Path(uri).read_bytes()
        text = io.TextIOWrapper(io.BytesIO(contents), encoding="utf-8-sig").read()
        versions.update(re.findall(r"^\s*version\s+(\S+)", text, re.MULTILINE)[:1])
        return Tree.ReadSourceResult(text, uri)

    try:
        return WDL.load(path, read_source=read_source)
    except _LOAD_ERRORS:
        if versions != {"1.0"}:
            raise
    # Workflows of WDL 1.0 were written for engines that accept a T? as a T, and fail only if it is None.
    return WDL.load(path, read_source=read_source, check_quant=False)


def load_target(path: str) -> Tree.Workflow | Tree.Task:
    """Returns the workflow of the document, or its only task."""
    try:
        document = _load_document(path)
    except _LOAD_ERRORS as error:
        raise WorkflowError(_describe_load_error(error)) from error
    _check_document(document, document.effective_wdl_version)
    if document.workflow is None and len(document.tasks) != 1:
        raise make_error(document, f"expected a workflow or one task, and found task_count={len(document.tasks)}")
    return document.workflow or document.tasks[0]


def _check_input_value(value: Value.Base) -> None:
    """Rejects what miniwdl's conversion from JSON lets pass."""
    if isinstance(value, Value.Struct) and value.extra:
        raise ValueError(f"struct {value.type} has no member {min(value.extra)!r}")
    if isinstance(value, Value.Int | Value.Boolean) and isinstance(value.value, bool) != isinstance(
        value, Value.Boolean
    ):
        raise ValueError(f"{json.dumps(value.value)} is not of type {value.type}")
    for child in value.children:
        _check_input_value(child)


def _parse_inputs(text: bytes) -> Any:
    """Refuses duplicate keys, except for comments, which are the keys of the outermost object that start with #."""
    key_lists: list[list[str]] = []

    def make_object(members: list[tuple[str, Any]]) -> dict[str, Any]:
        key_lists.append([key for key, _ in members])
        return dict(members)

    def refuse_constant(name: str) -> None:
        raise ValueError(f"{name} is not a number of JSON")

    entries = json.loads(text, object_pairs_hook=make_object, parse_constant=refuse_constant)
    for keys in key_lists:
        for key, count in Counter(keys).items():
            if count > 1 and not (keys is key_lists[-1] and key.startswith("#")):
                raise ValueError(f"key={key!r} occurs {count} times")
    return entries


def load_inputs(path: str | None, target: Tree.Workflow | Tree.Task) -> dict[str, Value.Base]:
    """Returns the values by name, without the name of `target`. Relative paths start at the current directory."""
    try:
        entries = _parse_inputs(Path(path).read_bytes()) if path else {}
    except ValueError as error:
        raise WorkflowError(f"{path}: {error}") from error
    if not isinstance(entries, dict):
        raise WorkflowError(f"{path}: expected a JSON object")
    declarations = {f"{target.name}.{binding.name}": binding.value for binding in target.available_inputs}
    tasks = dict(list_calls(target.name, target))
    values = {}
    for key, data in entries.items():
        if key.startswith("#"):
            continue
        call_name, _, attribute = key.rpartition(f".{RUNTIME_PREFIX}")
        if call_name in tasks and attribute in (*_RUNTIME_ATTRIBUTES, *tasks[call_name].runtime):
            values[key.partition(".")[2]] = Value.from_json(Type.Any(), data)
            continue
        if key not in declarations or key.endswith("._runtime"):
            raise WorkflowError(f"{path}: {key!r} is not an input of {target.name}")
        declaration = declarations[key]
        if data is None and declaration.expr and not declaration.type.optional:
            continue
        try:
            value = Value.from_json(declaration.type, data).coerce(declaration.type)
            _check_input_value(value)
            for file_path in list_paths(value):
                if reason := check_source(file_path):
                    raise ValueError(reason)
        except (Error.RuntimeError, ValueError) as error:
            raise WorkflowError(f"{path}: input {key!r}: {error}") from error
        values[key.partition(".")[2]] = Value.rewrite_paths(value, lambda file: make_absolute(file.value))
    for binding in target.required_inputs:
        if binding.name not in values:
            raise make_error(binding.value, f"the required input {target.name}.{binding.name} has no value")
    return values
