"""Writes outputs.json. The client does that for a results directory, and a task for a URL."""

from __future__ import annotations

import contextlib
import fcntl
import json
import os
from collections.abc import Iterator
from pathlib import Path

from handoff.wdl.library import FileAccess, Library, check_text, rewrite_texts
from handoff.wdl.messages import WORKFLOW_OUTPUTS_FILE, WRITTEN_FILES_DIRECTORY, OutputsAction, Request
from handoff.wdl.records import Records
from handoff.wdl.sandbox import Sandbox, describe_errors
from handoff.wdl.storage import SourceFiles, check_source, make_absolute
from handoff.wdl.terms import Term, WorkflowError, evaluate_term


def _format_outputs(outputs: dict[str, Term], library: Library, records: Records) -> bytes:
    def translate_text(text: str) -> str:
        return library.files.get_visible_path(text) if text in records.files else text

    values = {}
    for name, term in outputs.items():
        with describe_errors(f"output {name}"):
            value = library.files.make_visible(evaluate_term(term, library, records))
            values[name] = rewrite_texts(value, translate_text).json
            check_text(json.dumps(values[name]))
    return (json.dumps(values, indent=2) + "\n").encode()


class _DirectoryFiles(SourceFiles):
    def __init__(self, directory: str, download_directory: str, records: Records, file_outputs: set[str]) -> None:
        super().__init__(f"{directory}/{WRITTEN_FILES_DIRECTORY}", download_directory)
        self._directory, self._records, self._file_outputs = directory, records, file_outputs

    def get_visible_path(self, value: str) -> str:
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
        descriptor = os.open(path.parent, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
    with open(f"{directory}/.{WORKFLOW_OUTPUTS_FILE}.lock", "ab") as stream:
        try:
            fcntl.flock(stream, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise OSError(f"another handoff-wdl is using --results {directory}; wait for it or stop it") from None
        yield


def write_directory_outputs(
    outputs: dict[str, Term], wdl_version: str, file_outputs: set[str], directory: str, download_directory: str
) -> None:
    """`directory` is absolute, and has the results of the job, which include `file_outputs`.

    Requires lock_directory_outputs.
    """
    records = Records(directory)
    library = Library(wdl_version, _DirectoryFiles(directory, download_directory, records, file_outputs))
    contents = _format_outputs(outputs, library, records)
    with open(partial_path := f"{directory}/.{WORKFLOW_OUTPUTS_FILE}.partial", "wb") as stream:
        stream.write(contents)
    os.replace(partial_path, f"{directory}/{WORKFLOW_OUTPUTS_FILE}")


class _UrlFiles(FileAccess):
    """The sandbox has only the files that an expression reads."""

    def __init__(self, task_name: str, action: OutputsAction, sandbox: Sandbox) -> None:
        super().__init__(f"out/{WRITTEN_FILES_DIRECTORY}")
        self._task_name, self._action, self._sandbox, self._records = task_name, action, sandbox, sandbox.records
        self._delivered_outputs = set(action.delivered_outputs)

    def get_visible_path(self, value: str) -> str:
        if path := self._records.find_path(value, self._delivered_outputs):
            return f"{self._action.results_url}/{path}"
        if os.path.dirname(value) == self.write_directory:
            return f"{self._action.results_url}/{self._task_name}/{value.removeprefix('out/')}"
        return make_absolute(value, self._action.client_directory)

    def get_readable_path(self, value: str) -> str:
        return value if os.path.dirname(value) == self.write_directory else self._sandbox.get_readable_path(value)

    def get_size(self, value: str) -> int:
        size_bytes = self._records.find_size(value)
        return super().get_size(value) if size_bytes is None else size_bytes


def write_url_outputs(request: Request, action: OutputsAction, sandbox: Sandbox) -> None:
    library = Library(request.wdl_version, _UrlFiles(request.task_name, action, sandbox))
    contents = _format_outputs(action.outputs, library, sandbox.records)
    with open(f"out/{WORKFLOW_OUTPUTS_FILE}", "wb") as stream:
        stream.write(contents)
