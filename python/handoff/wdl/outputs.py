"""Writes outputs.json. The client does that for a results directory, and a task for a URL."""

from __future__ import annotations

import contextlib
import fcntl
import json
import os
import secrets
from collections.abc import Iterator
from pathlib import Path

from handoff.wdl.library import FileAccess, Library, check_text
from handoff.wdl.messages import WORKFLOW_OUTPUTS_FILE, WRITTEN_FILES_DIRECTORY, OutputsAction, Request
from handoff.wdl.paths import is_url, make_absolute
from handoff.wdl.records import Records
from handoff.wdl.sandbox import Sandbox, describe_errors
from handoff.wdl.storage import SourceFiles, check_source
from handoff.wdl.terms import Term, WorkflowError, evaluate_term


def _format_outputs(outputs: dict[str, Term], library: Library, records: Records) -> bytes:
    values = {}
    for name, term in outputs.items():
        with describe_errors(f"output {name}"):
            values[name] = library.files.make_visible(evaluate_term(term, library, records)).json
            check_text(json.dumps(values[name]))
    return (json.dumps(values, indent=2) + "\n").encode()


def _translate_file_value(text: str, files: FileAccess, records: Records, file_outputs: set[str]) -> str:
    """Only a String that is exactly a delivered File gets the path of that result."""
    is_delivered = text in files.written_files or records.find_path(text, file_outputs)
    return files.get_visible_path(text) if is_delivered else text


def _sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


class ReplacedFile:
    """Moves what is at `name` in the results `directory` to the backups that `handoff` keeps there."""

    def __init__(self, directory: str, name: str) -> None:
        self._path = Path(directory, name)
        self._backup_path = Path(directory, ".handoff/replaced", secrets.token_hex(8), name)
        self._backup_directories = [path for path in self._backup_path.parents if path.is_relative_to(directory)]
        if os.path.lexists(self._path):
            self._backup_path.parent.mkdir(parents=True)
            self._path.rename(self._backup_path)
            for path in self._backup_directories:
                _sync_path(path)

    def restore_backup(self) -> None:
        if os.path.lexists(self._backup_path):
            self._backup_path.rename(self._path)
            self._remove_empty_directories()

    def write_contents(self, contents: bytes) -> None:
        """Creates the file atomically and durably. A backup with the same `contents` is removed."""
        partial_path = self._path.with_name(f".{self._path.name}.partial")
        self._path.parent.mkdir(exist_ok=True)
        partial_path.write_bytes(contents)
        _sync_path(partial_path)
        partial_path.replace(self._path)
        _sync_path(self._path.parent)
        if self._backup_path.is_file() and self._backup_path.read_bytes() == contents:
            self._backup_path.unlink()
            self._remove_empty_directories()

    def _remove_empty_directories(self) -> None:
        """Stops below .handoff/replaced, which a collector may be using."""
        for path in self._backup_directories[:-3]:
            path.rmdir()


class _DirectoryFiles(SourceFiles):
    def __init__(self, directory: str, download_directory: str, records: Records, file_outputs: set[str]) -> None:
        super().__init__(download_directory, records.written_files)
        self._directory, self._records, self._file_outputs = directory, records, file_outputs

    def translate_text(self, text: str) -> str:
        return _translate_file_value(text, self, self._records, self._file_outputs)

    def get_visible_path(self, value: str) -> str:
        if value in self.written_files:
            name = f"{WRITTEN_FILES_DIRECTORY}/{os.path.basename(value)}"
            contents = self.render_file(self.written_files[value])
            ReplacedFile(self._directory, name).write_contents(contents)
            return make_absolute(f"{self._directory}/{name}")
        result_path = self._records.find_path(value, self._file_outputs)
        path = f"{self._directory}/{result_path}" if result_path else value
        if reason := check_source(path):
            raise WorkflowError(reason)
        return make_absolute(path)

    def get_readable_path(self, value: str) -> str:
        return super().get_readable_path(self.get_visible_path(value))

    def get_size(self, value: str) -> int:
        size_bytes = self._records.find_size(value)
        return super().get_size(value) if size_bytes is None else size_bytes


@contextlib.contextmanager
def lock_directory_outputs(directory: str) -> Iterator[None]:
    """Keeps other commands from changing outputs.json in `directory`, which is absolute and is created if missing."""
    missing_paths = [path for path in (Path(directory), *Path(directory).parents) if not path.exists()]
    os.makedirs(directory, exist_ok=True)
    # The collector syncs only the directories that it creates itself.
    for path in missing_paths:
        _sync_path(path.parent)
    with open(f"{directory}/.{WORKFLOW_OUTPUTS_FILE}.lock", "ab") as stream:
        try:
            fcntl.flock(stream, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise OSError(f"another handoff-wdl is using --results {directory}; wait for it or stop it") from None
        yield


def format_directory_outputs(
    outputs: dict[str, Term], file_outputs: set[str], directory: str, download_directory: str
) -> bytes:
    """Returns outputs.json. `directory` is absolute, and has the results of the job, which include `file_outputs`.

    Requires lock_directory_outputs.
    """
    records = Records(directory)
    library = Library(_DirectoryFiles(directory, download_directory, records, file_outputs))
    return _format_outputs(outputs, library, records)


class _UrlFiles(FileAccess):
    """The sandbox has only the files that an expression reads."""

    def __init__(self, task_name: str, action: OutputsAction, sandbox: Sandbox) -> None:
        super().__init__(sandbox.written_files)
        self._task_name, self._action, self._sandbox, self._records = task_name, action, sandbox, sandbox.records
        self._delivered_outputs = set(action.delivered_outputs)

    def translate_text(self, text: str) -> str:
        return _translate_file_value(text, self, self._records, self._delivered_outputs)

    def get_visible_path(self, value: str) -> str:
        if path := self._records.find_path(value, self._delivered_outputs):
            return f"{self._action.results_url}/{path}"
        if value in self.written_files:
            path = f"{WRITTEN_FILES_DIRECTORY}/{os.path.basename(value)}"
            os.makedirs(f"out/{WRITTEN_FILES_DIRECTORY}", exist_ok=True)
            Path("out", path).write_bytes(self.render_file(self.written_files[value]))
            return f"{self._action.results_url}/{self._task_name}/{path}"
        path = self._action.absolute_paths.get(value, value)
        if not path.startswith("/") and not is_url(path):
            raise WorkflowError(f"path={value!r} is neither an input file of the workflow nor a File output")
        return path

    def get_readable_path(self, value: str) -> str:
        return self._sandbox.get_readable_path(value)

    def get_size(self, value: str) -> int:
        size_bytes = self._records.find_size(value)
        return super().get_size(value) if size_bytes is None else size_bytes


def write_url_outputs(request: Request, action: OutputsAction, sandbox: Sandbox) -> None:
    library = Library(_UrlFiles(request.task_name, action, sandbox))
    contents = _format_outputs(action.outputs, library, sandbox.records)
    with open(f"out/{WORKFLOW_OUTPUTS_FILE}", "wb") as stream:
        stream.write(contents)
