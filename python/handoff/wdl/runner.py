"""Carries out the request of one task in its sandbox."""

from __future__ import annotations

import os
import sys
from collections.abc import Iterator

from WDL import Value

from handoff.wdl.call_runner import CallRunner, ExitCodeError
from handoff.wdl.command import restore_locale_variable
from handoff.wdl.library import list_strings
from handoff.wdl.messages import (
    LAUNCH_SCRIPT,
    LENGTH_OUTPUT,
    RECORD_OUTPUT,
    CallAction,
    Record,
    Request,
    SplitAction,
    StoredFile,
    decode_request,
    get_record_name,
    write_record,
)
from handoff.wdl.paths import split_location
from handoff.wdl.sandbox import Sandbox
from handoff.wdl.terms import EVALUATION_ERRORS, WorkflowError, describe_error, list_paths
from handoff.wdl.values import select_float_format


def _list_files(value: Value.Base, sandbox: Sandbox) -> Iterator[str]:
    """Yields the Files of `value`, and those that its written files list."""
    for path in list_paths(value):
        yield path
        if file := sandbox.written_files.get(path):
            yield from _list_files(file.argument, sandbox)
            for string in list_strings(file.argument):
                for mentioned_path in sandbox.list_mentioned_files(string.value):
                    yield from _list_files(Value.File(mentioned_path), sandbox)


def _write_item(task_name: str, name: str, item: Value.Base, action: SplitAction, sandbox: Sandbox) -> None:
    """The Files keep their values and locations, so that a consumer finds them beside their siblings."""
    record = Record({name: item}, [], {})
    for value in dict.fromkeys(_list_files(item, sandbox)):
        if value in sandbox.written_files:
            record.written_files[value] = sandbox.written_files[value]
        elif action.records_sizes and not action.stores_files and value in sandbox.records.files:
            record.files.extend(sandbox.records.files[value])
        elif action.records_sizes:
            location, size_bytes = sandbox.get_location(value), sandbox.get_size(value)
            path = f"{name}/{len(record.files)}/{split_location(location).name}"
            record.files.append(StoredFile(value, f"{task_name}/{name}", f"{task_name}/{path}", size_bytes, location))
            if action.stores_files:
                sandbox.store_file(sandbox.get_readable_path(value), f"out/{path}")
    if action.stores_files:
        os.makedirs(f"out/{name}", exist_ok=True)
    write_record(f"out/{get_record_name(name)}", record)


def _split_array(task_name: str, action: SplitAction, sandbox: Sandbox) -> None:
    value = sandbox.evaluate_term(action.term)
    if not isinstance(value, Value.Boolean | Value.Array):
        raise WorkflowError(f"value={value} is neither an array nor a Boolean")
    items: list[Value.Base] = [Value.Null()] * value.value if isinstance(value, Value.Boolean) else value.value
    if action.max_length is not None and len(items) > action.max_length:
        raise WorkflowError(
            f"the scatter has shard_count={len(items)}, which exceeds --max-scatter={action.max_length}; "
            "raise that and pass --resume"
        )
    for index in action.item_indexes if action.max_length is None else range(len(items)):
        if index < len(items):
            _write_item(task_name, str(index), items[index], action, sandbox)
    write_record(f"out/{RECORD_OUTPUT}", Record({LENGTH_OUTPUT: Value.Int(len(items))}, [], {}))


def _run_request(request: Request, container_arguments: list[str]) -> None:
    restore_locale_variable()
    select_float_format(request.wdl_version)
    sandbox = Sandbox(request, container_arguments)
    for term in request.prerequisites:
        sandbox.evaluate_term(term)
    if isinstance(request.action, CallAction):
        CallRunner(request, request.action, sandbox).run_call(container_arguments or ["bash", LAUNCH_SCRIPT])
    elif isinstance(request.action, SplitAction):
        _split_array(request.task_name, request.action, sandbox)
    else:
        from handoff.wdl.outputs import write_url_outputs  # Only one task of a job pays for its imports.

        write_url_outputs(request, request.action, sandbox)


def run_task(argument: str, container_arguments: list[str]) -> int:
    """`argument` is a Request, or `@` and the path of one. `container_arguments` run the launch script, if any."""
    if argument.startswith("@"):
        with open(argument[1:], encoding="utf-8") as stream:
            argument = stream.read()
    try:
        request = decode_request(argument)
    except WorkflowError as error:
        print(f"handoff-wdl: {error}", file=sys.stderr)
        return 1
    try:
        _run_request(request, container_arguments)
    except (*EVALUATION_ERRORS, ExitCodeError) as error:
        subject = f"call {request.task_name}" if isinstance(request.action, CallAction) else request.task_name
        print(f"{subject}: {describe_error(error)}", file=sys.stderr)
        return max(1, error.exit_code) if isinstance(error, ExitCodeError) else 1
    return 0
