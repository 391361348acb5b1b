"""Runs one shard of a call in its sandbox: evaluates the inputs, runs the command and stores the outputs.

The command runs in work/. Its input files are links under inputs/, with one directory per original directory.
"""

from __future__ import annotations

import hashlib
import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from WDL import Env, Error, Type, Value

from handoff.wdl.library import Library
from handoff.wdl.messages import (
    RECORD_OUTPUT,
    CallRecord,
    CallRequest,
    Declaration,
    TaskDefinition,
    decode_message,
    encode_message,
    format_call_path,
)
from handoff.wdl.records import CallRecords
from handoff.wdl.terms import WorkflowError, contains_files, evaluate_term

_BACKGROUND_TIMEOUT_SECONDS = 600
# The specification defines glob() by the expansion and the order of Bash.
_GLOB_SCRIPT = 'IFS=; for path in $1; do if [[ -f $path ]]; then printf "%s\\0" "$path"; fi; done'


class _ExitCodeError(Exception):
    """The command has exited with a code that the task does not allow."""

    def __init__(self, exit_code: int) -> None:
        super().__init__(f"command: exit_code={exit_code}")
        self.exit_code = exit_code


@contextmanager
def _describe_errors(subject: str) -> Iterator[None]:
    try:
        yield
    except (Error.RuntimeError, WorkflowError, OSError, ValueError) as error:
        raise WorkflowError(f"{subject}: {str(error) or type(error).__name__}") from error


def _compute_directory_name(path: str) -> str:
    return hashlib.sha256(os.fsencode(os.path.dirname(path))).hexdigest()[:16]


def _drop_missing_files(value: Value.Base, wdl_type: Type.Base) -> Value.Base:
    """Replaces each missing optional file with None, and raises for any other. `value` is of type `wdl_type`."""
    if isinstance(value, Value.File) and not os.path.isfile(value.value):
        if wdl_type.optional and not os.path.exists(value.value):
            return Value.Null()
        raise WorkflowError(f"path={os.path.relpath(value.value, 'work')!r} is not an existing file")
    if isinstance(value, Value.Array) and isinstance(wdl_type, Type.Array):
        return Value.Array(wdl_type.item_type, [_drop_missing_files(item, wdl_type.item_type) for item in value.value])
    if isinstance(value, Value.Pair) and isinstance(wdl_type, Type.Pair):
        left, right = map(_drop_missing_files, value.value, (wdl_type.left_type, wdl_type.right_type))
        return Value.Pair(wdl_type.left_type, wdl_type.right_type, (left, right))
    if isinstance(value, Value.Map) and isinstance(wdl_type, Type.Map):
        key_type, item_type = wdl_type.item_type
        items = [
            (_drop_missing_files(key, key_type), _drop_missing_files(item, item_type)) for key, item in value.value
        ]
        return Value.Map(wdl_type.item_type, items)
    if isinstance(value, Value.Struct) and isinstance(wdl_type, Type.StructInstance) and wdl_type.members:
        members = wdl_type.members
        return Value.Struct(wdl_type, {name: _drop_missing_files(value.value[name], members[name]) for name in members})
    return value


class _CallRunner:
    def __init__(self, request: CallRequest) -> None:
        self._request = request
        self._sandbox = Path.cwd()
        self._work_directory = self._sandbox / "work"
        self._definition: TaskDefinition = decode_message(Path("in", request.definition_input).read_text())
        self._records = CallRecords(self._sandbox / "in", request.producer_names, request.file_outputs)
        self._environment: Env.Bindings[Value.Base] = Env.Bindings()
        version, write_directory = self._definition.wdl_version, str(self._sandbox / "written")
        self._workflow_library = Library(version, write_directory, self._link_input)
        self._workflow_library.resolve_written_paths()
        self._task_library = Library(version, write_directory, lambda path: str(self._work_directory / path))

    def run_call(self) -> None:
        """A call whose condition is false leaves its outputs empty. No consumer reads them."""
        record = CallRecord({}, {})
        self._work_directory.mkdir()
        for output in self._definition.outputs:
            if contains_files(output.wdl_type):
                Path("out", output.name).mkdir()
        with _describe_errors("condition"):
            is_enabled = all(
                evaluate_term(condition, self._workflow_library, self._records.get_output).value
                for condition in self._request.conditions
            )
        if is_enabled:
            for declaration in self._definition.declarations:
                with _describe_errors(f"declaration {declaration.name}"):
                    self._environment = self._environment.bind(declaration.name, self._evaluate_input(declaration))
            with _describe_errors("command"):
                self._check_exit(self._run_command())
            self._task_library._override_static("stdout", lambda: Value.File(str(self._sandbox / "stdout")))
            self._task_library._override_static("stderr", lambda: Value.File(str(self._sandbox / "stderr")))
            self._task_library._override_static("glob", self._expand_glob)
            for output in self._definition.outputs:
                with _describe_errors(f"output {output.name}"):
                    self._store_output(output, record)
        Path("out", RECORD_OUTPUT).write_text(encode_message(record))

    def _link_input(self, path: str) -> str:
        if path in self._request.local_files:
            source = str(self._sandbox / "in" / self._request.local_files[path])
        elif path in self._records.paths:
            source = self._records.paths[path]
        else:
            raise WorkflowError(f"path={path!r} is neither an input file of the workflow nor a File output of a call")
        directory_name = _compute_directory_name(self._request.local_files.get(path, path))
        link = self._sandbox / "inputs" / directory_name / os.path.basename(path)
        if not link.is_symlink():
            link.parent.mkdir(parents=True, exist_ok=True)
            link.symlink_to(source)
        return str(link)

    def _evaluate_declaration(self, declaration: Declaration) -> Value.Base:
        if declaration.expression is None:
            return Value.Null()
        return declaration.expression.eval(self._environment, self._task_library).coerce(declaration.wdl_type)

    def _evaluate_input(self, declaration: Declaration) -> Value.Base:
        if term := self._request.inputs.get(declaration.name):
            value = evaluate_term(term, self._workflow_library, self._records.get_output)
            if declaration.wdl_type.optional or not isinstance(value, Value.Null):
                return self._workflow_library.resolve_files(value.coerce(declaration.wdl_type))
        return self._evaluate_declaration(declaration)

    def _run_command(self) -> int:
        """Returns once every process has closed stdout and stderr, so that the file of a `>(...)` is complete."""
        script = self._sandbox / "command"
        script.write_bytes(os.fsencode(self._definition.command.eval(self._environment, self._task_library).value))
        with open("stdout", "wb") as stdout_file:
            copiers = [
                subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=stdout_file),
                subprocess.Popen(["tee", "stderr"], stdin=subprocess.PIPE, stdout=sys.stderr),
            ]
        exit_code = subprocess.call(
            ["bash", script], cwd=self._work_directory, stdout=copiers[0].stdin, stderr=copiers[1].stdin
        )
        for copier in copiers:
            try:
                copier.communicate(timeout=_BACKGROUND_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired as error:
                raise WorkflowError(f"a background process exceeded timeout_seconds={error.timeout}") from error
            if copier.returncode != 0:
                raise WorkflowError(f"cannot save stdout or stderr: exit_code={copier.returncode}")
        return exit_code

    def _check_exit(self, exit_code: int) -> None:
        if exit_code < 0:
            raise WorkflowError(f"killed by signal={-exit_code}")
        attributes = {
            name: expression.eval(self._environment, self._task_library).json
            for name, expression in self._definition.exit_attributes.items()
        }
        fails_on_stderr = attributes.pop("failOnStderr", False) is True
        allowed = next(iter(attributes.values()), 0)
        accepts_any_code = allowed is True or allowed == "*"
        if not accepts_any_code and exit_code not in (allowed if isinstance(allowed, list) else [allowed]):
            raise _ExitCodeError(exit_code)
        if fails_on_stderr and os.path.getsize("stderr") > 0:
            raise WorkflowError("stderr is not empty, and failOnStderr=true")

    def _expand_glob(self, pattern: Value.String) -> Value.Array:
        text = subprocess.check_output(["bash", "-c", _GLOB_SCRIPT, "glob", pattern.value], cwd=self._work_directory)
        return Value.Array(Type.File(), [Value.File(os.fsdecode(path)) for path in text.split(b"\0")[:-1]])

    def _store_output(self, output: Declaration, record: CallRecord) -> None:
        def store_file(file: Value.File | Value.Directory) -> str:
            path = os.path.relpath(file.value, self._work_directory)
            if path.startswith("../"):
                stable_path = file.value.removeprefix(str(self._sandbox))
                path = f"_{_compute_directory_name(stable_path)}/{os.path.basename(path)}"
            target, source = Path("out", output.name, path), Path(file.value).resolve()
            if not target.exists():
                target.parent.mkdir(parents=True, exist_ok=True)
                # The worker replaces a symbolic link with a copy, which a hard link avoids.
                if source.is_relative_to(self._work_directory):
                    target.hardlink_to(source)
                else:
                    target.symlink_to(source)
                record.files.setdefault(output.name, []).append(path)
            return format_call_path(self._request.task_name, path)

        value = self._task_library.resolve_files(self._evaluate_declaration(output))
        value = _drop_missing_files(value, output.wdl_type)
        self._environment = self._environment.bind(output.name, value)
        record.values[output.name] = Value.rewrite_paths(value, store_file)


def main() -> None:
    """The argument is a CallRequest, or `@` and the path of one."""
    argument = sys.argv[1]
    request: CallRequest = decode_message(Path(argument[1:]).read_text() if argument.startswith("@") else argument)
    try:
        _CallRunner(request).run_call()
    except (WorkflowError, _ExitCodeError) as error:
        print(f"call {request.task_name}: {error}", file=sys.stderr)
        sys.exit(max(1, error.exit_code) if isinstance(error, _ExitCodeError) else 1)
