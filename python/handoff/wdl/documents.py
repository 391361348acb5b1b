"""Loads a WDL document and its inputs file."""

from __future__ import annotations

import json
import os
import re
from pathlib import Path
from typing import Any

import WDL
from WDL import Error, Expr, Tree, Value

from handoff.wdl.terms import WorkflowError, list_paths


def make_error(node: Any, message: str) -> WorkflowError:
    """`node` is a node of the syntax tree, or an exception with a position."""
    return WorkflowError(f"{os.path.relpath(node.pos.abspath)}:{node.pos.line}: {message}")


def check_local_file(path: str) -> str | None:
    """Returns the reason why `path` cannot be the value of a File, or None."""
    if "://" in path:
        return f"path={path!r} is a URL, and only local files are supported"
    return None if os.path.isfile(path) else f"path={path!r} is not an existing file"


def _describe_load_error(error: BaseException) -> str:
    if isinstance(error, Error.MultipleValidationErrors):
        return "\n".join(map(_describe_load_error, error.exceptions))
    text = str(make_error(error, str(error))) if hasattr(error, "pos") else str(error)
    if isinstance(error, Error.ImportError) and error.__cause__:
        return f"{text}\n{_describe_load_error(error.__cause__)}"
    return text


def _check_integer_literals(node: Any, source_lines: list[str]) -> None:
    """WDL 1.0 reads 010 as octal, and miniwdl as decimal."""
    if isinstance(node, Expr.Int) and re.match(r"[-+]?0\d", source_lines[node.pos.line - 1][node.pos.column - 1 :]):
        raise make_error(node, "an Int literal with a leading zero is not supported")
    for child in node.children:
        if not isinstance(child, Tree.Document):
            _check_integer_literals(child, source_lines)


def _check_document(document: Tree.Document) -> None:
    if document.effective_wdl_version not in ("1.0", "1.1"):
        raise make_error(document, f"version={document.effective_wdl_version} is not supported; use 1.0 or 1.1")
    _check_integer_literals(document, document.source_lines)
    for imported in document.imports:
        assert imported.doc
        _check_document(imported.doc)


def load_target(path: str) -> Tree.Workflow | Tree.Task:
    """Returns the workflow of the document, or its only task."""
    try:
        document = WDL.load(path)
    except (
        Error.SyntaxError,
        Error.ImportError,
        Error.ValidationError,
        Error.MultipleValidationErrors,
        UnicodeError,
    ) as error:
        raise WorkflowError(_describe_load_error(error)) from error
    _check_document(document)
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


def load_inputs(path: str | None, target: Tree.Workflow | Tree.Task) -> dict[str, Value.Base]:
    """Returns the values by name, without the name of `target`. Relative paths start at the current directory."""
    try:
        entries = json.loads(Path(path).read_bytes()) if path else {}
    except ValueError as error:
        raise WorkflowError(f"{path}: {error}") from error
    if not isinstance(entries, dict):
        raise WorkflowError(f"{path}: expected a JSON object")
    declarations = {f"{target.name}.{binding.name}": binding.value for binding in target.available_inputs}
    values = {}
    for key, data in entries.items():
        if key.startswith("#"):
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
                if reason := check_local_file(file_path):
                    raise ValueError(reason)
        except (Error.RuntimeError, ValueError) as error:
            raise WorkflowError(f"{path}: input {key!r}: {error}") from error
        values[key.partition(".")[2]] = Value.rewrite_paths(value, lambda file: os.path.abspath(str(file.value)))
    for binding in target.required_inputs:
        if binding.name not in values:
            raise make_error(binding.value, f"the required input {target.name}.{binding.name} has no value")
    return values
