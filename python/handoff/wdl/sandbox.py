"""The files of one task on a worker. The process runs in the sandbox, which has in/ and out/."""

from __future__ import annotations

import os
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from WDL import Value

from handoff.wdl.library import CALL_FILE_PREFIX, FileAccess, Library
from handoff.wdl.messages import Request
from handoff.wdl.records import Records
from handoff.wdl.terms import EVALUATION_ERRORS, Term, WorkflowError, describe_error, evaluate_term

# Where a container has the sandbox; see docs/containers.md.
_CONTAINER_ROOT = "/var/opt/handoff-task/work"
_MAX_PATH_LENGTH = 4096


@contextmanager
def describe_errors(subject: str) -> Iterator[None]:
    try:
        yield
    except EVALUATION_ERRORS as error:
        raise WorkflowError(f"{subject}: {describe_error(error)}") from error


def is_within(path: str, directory: str) -> bool:
    return f"{path}/".startswith(f"{directory}/")


class Sandbox(FileAccess):
    """Evaluates the terms of a request. This process has the sandbox at `root`, and the command at `visible_root`.

    The command's input files are moved to inputs/, with one directory for each original directory. Symbolic links would
    not do, because `mv`, `cp -a`, `tar` and `stat` act on the link.
    """

    def __init__(self, request: Request, has_container: bool) -> None:
        self.root = os.getcwd()
        self.visible_root = _CONTAINER_ROOT if has_container else self.root
        self.has_container = has_container
        self.records = Records("in")
        super().__init__(f"{self.root}/written")
        self._source_files, self._absolute_paths = request.source_files, request.absolute_paths
        self._file_outputs = set(request.file_outputs)
        # A path that another call has put into a String must not name an input of this one.
        self._inputs_directory = f"inputs/{zlib.crc32(request.task_name.encode())}"
        self._input_directories: dict[str, str] = {}
        self._moved_paths: dict[str, str] = {}
        self._values_by_stem: dict[str, list[str]] | None = None
        self._linked_paths: set[str] = set()
        self._library = Library(self)

    def evaluate_term(self, term: Term) -> Value.Base:
        return evaluate_term(term, self._library, self.records)

    def get_host_path(self, visible_path: str) -> str:
        is_inside = is_within(visible_path, self.visible_root)
        return self.root + visible_path.removeprefix(self.visible_root) if is_inside else visible_path

    def get_written_value(self, name: str) -> str:
        return f"{self.visible_root}/written/{name}"

    def is_written(self, value: str) -> bool:
        return value == self.get_written_value(os.path.basename(value))

    def get_readable_path(self, value: str) -> str:
        return self.get_host_path(value) if self.is_written(value) else f"{self.root}/{self._find_input(value)}"

    def get_size(self, value: str) -> int:
        size_bytes = self.records.find_size(value)
        return super().get_size(value) if size_bytes is None else size_bytes

    def get_visible_path(self, value: str) -> str:
        if self.is_written(value):
            return value
        next_directory = f"{self._inputs_directory}/{len(self._input_directories)}"
        original_directory = os.path.normpath(os.path.dirname(self._absolute_paths.get(value, value)))
        directory = self._input_directories.setdefault(original_directory, next_directory)
        path = f"{directory}/{os.path.basename(value)}"
        if not os.path.exists(path):
            os.makedirs(directory, exist_ok=True)
            os.rename(source := self._find_input(value), path)
            self._moved_paths[source] = path
        return f"{self.visible_root}/{path}"

    def translate_text(self, text: str) -> str:
        """Translates each path in `text` that has the directory and the stem of a call's File in this sandbox.

        That covers the File itself, its index and the prefix of both. The records of all inputs must have been read.
        """
        if self._values_by_stem is None:
            self._values_by_stem = {}
            for value in self.records.files:
                if self.records.find_path(value, self._file_outputs):
                    directory, name = os.path.split(value)
                    stem = name[:1] + name[1:].partition(".")[0]
                    self._values_by_stem.setdefault(f"{directory}/{stem}", []).append(value)
        head, *tails = text.split(CALL_FILE_PREFIX)
        parts = [head]
        for part in (CALL_FILE_PREFIX + tail for tail in tails):
            stems = (part[:length] for length in range(min(len(part), _MAX_PATH_LENGTH), 0, -1))
            if values := next(filter(None, map(self._values_by_stem.get, stems)), None):
                visible_paths = [self.get_visible_path(value) for value in values]
                part = os.path.dirname(visible_paths[0]) + part.removeprefix(os.path.dirname(values[0]))
            parts.append(part)
        return "".join(parts)

    def store_file(self, source: str, target: str) -> None:
        """Makes the file `source` appear at `target` in out/."""
        source = os.path.realpath(source)
        if not os.path.lexists(target):
            os.makedirs(os.path.dirname(target), exist_ok=True)
            # The worker replaces a symbolic link with a copy. A hard link avoids that, but must not share an input.
            if is_within(source, self.root) and not any(
                is_within(source, f"{self.root}/{name}") for name in ("in", "inputs")
            ):
                os.link(source, target)
                self._linked_paths.add(source)
            else:
                os.symlink(os.path.relpath(source, os.path.dirname(target)), target)

    def remove_stored_files(self) -> None:
        """Removes the originals, because the worker copies an output that has several hard links."""
        for path in self._linked_paths:
            with suppress(PermissionError):
                os.unlink(path)

    def _find_input(self, value: str) -> str:
        if name := self._source_files.get(value) or self.records.find_path(value, self._file_outputs):
            return self._moved_paths.get(f"in/{name}", f"in/{name}")
        raise WorkflowError(
            f"path={value!r} is neither an input file of the workflow nor a File output that this task gets"
        )
