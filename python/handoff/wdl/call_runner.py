"""Runs one shard of a call: evaluates its inputs, runs its command and stores its outputs."""

from __future__ import annotations

import hashlib
import os
import re
import subprocess
from typing import Any

from WDL import Type, Value

from handoff.wdl.command import run_command
from handoff.wdl.library import CALL_FILE_PREFIX, FileAccess, Library, check_text, list_strings, parse_size
from handoff.wdl.messages import (
    RECORD_OUTPUT,
    CallAction,
    Declaration,
    Record,
    Request,
    StoredFile,
    TaskDefinition,
    get_item_output,
    read_message,
    write_record,
)
from handoff.wdl.paths import is_relative, is_url, make_absolute
from handoff.wdl.sandbox import Sandbox, describe_errors, is_within
from handoff.wdl.terms import WorkflowError, WrittenFile, contains_files, list_paths, make_environment
from handoff.wdl.values import select_float_format

# The runner's interpreter counts toward the task's memory limit.
RUNNER_MEMORY_BYTES = 128 << 20
# The first that a task has decides which exit codes are allowed.
EXIT_CODE_ATTRIBUTES = ("returnCodes", "return_codes", "continueOnReturnCode")
# The specification defines glob() by the expansion and the order of Bash. A dangling link fails as an output.
_GLOB_SCRIPT = 'for path in {}; do if [[ -f $path || -L $path && ! -e $path ]]; then printf "%s\\0" "$path"; fi; done'


class ExitCodeError(Exception):
    """The command has exited with a code that the task does not allow."""

    def __init__(self, exit_code: int) -> None:
        super().__init__(f"command: exit_code={exit_code}")
        self.exit_code = exit_code


def _quote_pattern(pattern: str) -> str:
    """Returns a word of Bash in which only wildcards, braces and backslashes have a meaning."""

    def quote_character(match: re.Match[str]) -> str:
        character = match[0][-1]
        return "'\n'" if character == "\n" else f"\\{character}"

    return re.sub(r"(?s)\\.|[^\w*?\[\]{},!^=:./-]", quote_character, pattern)


def _drop_missing_files(value: Value.Base, wdl_type: Type.Base, files: FileAccess) -> Value.Base:
    """Replaces each missing optional file with None, and raises for any other. `value` is of type `wdl_type`."""

    def drop_files(child: Value.Base, child_type: Type.Base) -> Value.Base:
        return _drop_missing_files(child, child_type, files)

    if isinstance(value, Value.File) and not os.path.isfile(path := files.get_readable_path(value.value)):
        if wdl_type.optional and not (value.value and os.path.exists(path)):
            return Value.Null()
        raise WorkflowError(f"path={value.value!r} is not an existing file")
    if isinstance(value, Value.Array) and isinstance(wdl_type, Type.Array):
        return Value.Array(wdl_type.item_type, [drop_files(item, wdl_type.item_type) for item in value.value])
    if isinstance(value, Value.Pair) and isinstance(wdl_type, Type.Pair):
        left, right = map(drop_files, value.value, (wdl_type.left_type, wdl_type.right_type))
        return Value.Pair(wdl_type.left_type, wdl_type.right_type, (left, right))
    if isinstance(value, Value.Map) and isinstance(wdl_type, Type.Map):
        key_type, item_type = wdl_type.item_type
        items = [(drop_files(key, key_type), drop_files(item, item_type)) for key, item in value.value]
        return Value.Map(wdl_type.item_type, items)
    if isinstance(value, Value.Struct) and isinstance(wdl_type, Type.StructInstance) and wdl_type.members:
        members = wdl_type.members
        return Value.Struct(wdl_type, {name: drop_files(value.value[name], members[name]) for name in members})
    return value


class _TaskFiles(FileAccess):
    """Inside a task, the value of a File is its path for the command."""

    def __init__(self, sandbox: Sandbox) -> None:
        super().__init__({})
        self._sandbox = sandbox

    def add_written_file(self, identity: str, file: WrittenFile) -> str:
        """The name does not depend on the contents, whose paths may differ between attempts."""
        return self._sandbox.write_file(hashlib.sha256(identity.encode()).hexdigest()[:32], self.render_file(file))

    def get_readable_path(self, value: str) -> str:
        sandbox = self._sandbox
        path = sandbox.get_host_path(os.path.join(sandbox.visible_root, sandbox.work_directory, value))
        # Any other path would name a file of the worker instead of the container's.
        if sandbox.has_container and not is_within(os.path.realpath(path), sandbox.root):
            raise WorkflowError(f"path={value!r} leads out of the call's directory; copy the file there")
        return path


def _join_indexed_inputs(files: list[StoredFile], directory: str) -> list[StoredFile]:
    """Moves the inputs that a call passes on to its stable `directory`, if it has written an index for one there.

    Two input directories are never merged, and no name is replaced.
    """
    names_by_directory: dict[str, set[str]] = {}
    for file in files:
        names_by_directory.setdefault(os.path.dirname(file.location), set()).add(os.path.basename(file.location))
    own_names = names_by_directory.get(directory, set())
    indexed_stems = {name[: match.start()] for name in own_names for match in re.finditer(r"\.", name)}
    input_directories = [
        input_directory
        for input_directory, names in names_by_directory.items()
        if input_directory.startswith(f"{directory}/_/inputs/")
        and own_names.isdisjoint(names)
        and any(os.path.splitext(name)[0] in indexed_stems for name in names)
    ]
    return [
        file._replace(location=f"{directory}/{os.path.basename(file.location)}")
        if input_directories == [os.path.dirname(file.location)]
        else file
        for file in files
    ]


class CallRunner:
    def __init__(self, request: Request, action: CallAction, sandbox: Sandbox) -> None:
        self._task_name, self._action, self._sandbox = request.task_name, action, sandbox
        self._definition: TaskDefinition = read_message(f"in/{action.definition_input}")
        self._environment = make_environment(request.task_name)
        self._work_directory = f"{sandbox.visible_root}/{sandbox.work_directory}"
        # It has no dot, so that a pattern for a File's extensions does not match it.
        self._stable_directory = CALL_FILE_PREFIX + request.task_name.replace(".", "-")
        self._declared_sources = set(action.declared_sources)
        self._files = _TaskFiles(sandbox)
        self._library = Library(self._files)
        self._library._override_static("stdout", lambda: Value.File(f"{sandbox.visible_root}/stdout"))
        self._library._override_static("stderr", lambda: Value.File(f"{sandbox.visible_root}/stderr"))
        self._library._override_static("glob", self._expand_glob)

    def run_call(self, launch_arguments: list[str]) -> None:
        os.mkdir(self._sandbox.work_directory)
        arguments = self._stage_arguments()
        select_float_format(self._definition.wdl_version)
        for declaration in self._definition.declarations:
            with describe_errors(f"declaration {declaration.name}"):
                value = arguments.get(declaration.name) or self._stage_declaration(declaration)
                self._environment = self._environment.bind(declaration.name, value)
        with describe_errors("memory"):
            memory = self._evaluate_attribute("memory") if self._action.has_unknown_memory else None
            memory_bytes = None if memory is None else parse_size(memory) + RUNNER_MEMORY_BYTES
        with describe_errors("command"):
            text = self._definition.command.eval(self._environment, self._library).value
            self._check_exit(
                run_command(check_text(text), self._sandbox.work_directory, launch_arguments, memory_bytes)
            )
            if self._sandbox.has_container:
                self._translate_links()
        record = Record({}, [], {})
        for output in self._definition.outputs:
            with describe_errors(f"output {output.name}"):
                self._store_output(output, record)
        self._mark_paths(record)
        self._sandbox.remove_stored_files()
        files = _join_indexed_inputs(record.files, self._stable_directory)
        write_record(f"out/{RECORD_OUTPUT}", record._replace(files=files))

    def _evaluate_declaration(self, declaration: Declaration) -> Value.Base:
        if declaration.expression is None:
            return Value.Null().coerce(declaration.wdl_type)
        return declaration.expression.eval(self._environment, self._library).coerce(declaration.wdl_type)

    def _stage_arguments(self) -> dict[str, Value.Base]:
        """Returns the inputs that do not take their defaults, with visible paths."""
        values, arguments = {}, {}
        for name, term in self._action.inputs.items():
            with describe_errors(f"declaration {name}"):
                values[name] = self._sandbox.evaluate_term(term)
        for name, wdl_type, _, _ in self._definition.declarations:
            if name in values and (wdl_type.optional or not isinstance(values[name], Value.Null)):
                with describe_errors(f"declaration {name}"):
                    arguments[name] = self._sandbox.make_visible(values[name].coerce(wdl_type))
        return arguments

    def _stage_declaration(self, declaration: Declaration) -> Value.Base:
        value = self._evaluate_declaration(declaration)
        if not contains_files(declaration.wdl_type):
            return value
        return Value.rewrite_paths(value, lambda file: self._stage_declared_file(file.value, declaration))

    def _stage_declared_file(self, path: str, declaration: Declaration) -> str:
        """A path that names no source file may be one of the image, or one that the command creates."""
        sandbox = self._sandbox
        if not declaration.is_input and is_relative(path):
            return path
        if path in self._declared_sources:
            # The command may write this file, or read those beside it.
            is_in_place = not declaration.is_input and sandbox.has_identical_file(path)
            return path if is_in_place else sandbox.get_visible_path(path)
        if is_within(path, sandbox.visible_root):
            return sandbox.stage_sibling(path, self._declared_sources)
        if "/" not in path or (sandbox.has_container and path.startswith("/")):
            return path
        worker_path = os.path.join(sandbox.work_directory, path)
        is_missing = declaration.is_input and not declaration.wdl_type.optional and not os.path.exists(worker_path)
        if is_url(path) or is_missing or os.path.isfile(worker_path):
            raise WorkflowError(
                f"path={path!r} of {declaration.expression} names no file that was found at the submit; "
                "pass the file as an input, or declare the path as a String"
            )
        return path

    def _evaluate_attribute(self, name: str) -> Any:
        if name in self._action.runtime:
            return self._sandbox.evaluate_term(self._action.runtime[name]).json
        expression = self._definition.runtime.get(name)
        return None if expression is None else expression.eval(self._environment, self._library).json

    def _check_exit(self, exit_code: int) -> None:
        names = sorted(EXIT_CODE_ATTRIBUTES, key=lambda name: name not in self._action.runtime)
        allowed = next((value for value in map(self._evaluate_attribute, names) if value is not None), 0)
        accepts_any_code = allowed is True or allowed == "*"
        if not accepts_any_code and exit_code not in (allowed if isinstance(allowed, list) else [allowed]):
            raise ExitCodeError(exit_code)
        fails_on_stderr = self._evaluate_attribute("failOnStderr")
        if (text := str(fails_on_stderr or False).lower()) not in ("true", "false"):
            raise WorkflowError(f"failOnStderr={fails_on_stderr!r} is not a Boolean")
        if text == "true" and os.path.getsize("stderr") > 0:
            raise WorkflowError("stderr is not empty, and failOnStderr=true")

    def _translate_links(self) -> None:
        """Points the command's absolute links at the same files outside its container."""
        for directory, directory_names, file_names in os.walk(self._sandbox.work_directory):
            for path in (f"{directory}/{name}" for name in (*directory_names, *file_names)):
                if os.path.islink(path) and is_within(target := os.readlink(path), self._sandbox.visible_root):
                    os.unlink(path)
                    os.symlink(self._sandbox.get_host_path(target), path)

    def _expand_glob(self, pattern: Value.String) -> Value.Array:
        sandbox = self._sandbox
        relative_pattern = pattern.value.removeprefix(f"{self._work_directory}/")
        if sandbox.has_container:
            if relative_pattern.startswith("/"):
                raise WorkflowError(f"pattern={pattern.value!r} leads out of the call's directory")
            # Raises for a link to a directory that only the container had.
            self._files.get_readable_path(os.path.dirname(re.split(r"[*?[{]", relative_pattern)[0]))
        # A container does not get the worker's locale, which would change the order.
        script = "LC_ALL=C; " * sandbox.has_container + _GLOB_SCRIPT.format(_quote_pattern(relative_pattern))
        text = subprocess.check_output(["bash", "-c", script], cwd=sandbox.work_directory)
        if not text and "{" in relative_pattern:
            # The braces may be part of a name. The option +B disables their expansion.
            text = subprocess.check_output(["bash", "+B", "-c", script], cwd=sandbox.work_directory)
        return Value.Array(Type.File(), [Value.File(os.fsdecode(path)) for path in text.split(b"\0")[:-1]])

    def _get_relative_path(self, visible_path: str) -> str:
        """A path outside the working directory is below `_`. So a top directory `_` or `__` gets another underscore."""
        path = os.path.relpath(visible_path, self._work_directory)
        if path.startswith("../"):
            return "_" + os.path.normpath(visible_path).removeprefix(self._sandbox.visible_root)
        return f"_{path}" if re.match("_+/", path) else path

    def _get_stable_value(self, visible_path: str) -> str:
        """The value names no sandbox, so it is the same in every attempt."""
        return f"{self._stable_directory}/{self._get_relative_path(visible_path)}"

    def _store_files(self, name: str, value: Value.Base, record: Record) -> None:
        """Records the Files of `value`, and writes the task's output `name` if it has one. That may be empty."""
        is_directory, prefix = self._action.file_outputs.get(name), f"{self._task_name}/"
        for visible_path in dict.fromkeys(list_paths(value)):
            source, stable_value = self._files.get_readable_path(visible_path), self._get_stable_value(visible_path)
            path = f"{name}/{self._get_relative_path(visible_path)}" if is_directory else name
            size_bytes = os.path.getsize(source)
            record.files.append(StoredFile(stable_value, prefix + name, prefix + path, size_bytes, stable_value))
            if is_directory is not None:
                self._sandbox.store_file(source, f"out/{path}")
        if is_directory:
            os.makedirs(f"out/{name}", exist_ok=True)
        elif is_directory is not None and isinstance(value, Value.Null):
            open(f"out/{name}", "wb").close()

    def _mark_paths(self, record: Record) -> None:
        """Gives a String that is the path of an input or of a File output its stable value, which check_text refuses.

        The path itself names no file outside this call.
        """
        root, file_values = self._sandbox.visible_root, {file.value for file in record.files}
        for string in (string for value in record.values.values() for string in list_strings(value)):
            if is_within(string.value, root):
                stable_value = self._get_stable_value(string.value)
                if stable_value in file_values or string.value.startswith(f"{root}/inputs/"):
                    string.value = stable_value

    def _resolve_output_path(self, file: Value.File | Value.Directory) -> str:
        """Returns an absolute visible path without `..`."""
        sandbox = self._sandbox
        path = make_absolute(sandbox.get_host_path(os.path.join(self._work_directory, file.value)))
        return sandbox.visible_root + path.removeprefix(sandbox.root) if is_within(path, sandbox.root) else path

    def _store_output(self, output: Declaration, record: Record) -> None:
        value = _drop_missing_files(self._evaluate_declaration(output), output.wdl_type, self._files)
        value = Value.rewrite_paths(value, self._resolve_output_path)
        self._environment = self._environment.bind(output.name, value)
        record.values[output.name] = Value.rewrite_paths(value, lambda file: self._get_stable_value(file.value))
        self._store_files(output.name, value, record)
        for index, item in enumerate(value.value if isinstance(value, Value.Array) else []):
            if (name := get_item_output(output.name, index)) in self._action.file_outputs:
                self._store_files(name, item, record)
