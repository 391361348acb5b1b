"""The files of one task on a worker. The process runs in the sandbox, which has in/ and out/."""

from __future__ import annotations

import os
import re
import zlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress

from WDL import Value

from handoff.wdl.library import CALL_FILE_PREFIX, FileAccess, Library
from handoff.wdl.messages import Request
from handoff.wdl.paths import split_location
from handoff.wdl.records import Records
from handoff.wdl.terms import EVALUATION_ERRORS, Term, WorkflowError, describe_error, evaluate_term

_MAX_PATH_LENGTH = 4096
# What may follow a complete path in a text, and what may follow its stem.
_PATH_END_PATTERN = r"[^\w/-]|$"
_STEM_END_PATTERN = r"""[.\s"'`,;:=)}\]|&<>\\]|$"""


@contextmanager
def describe_errors(subject: str) -> Iterator[None]:
    try:
        yield
    except EVALUATION_ERRORS as error:
        raise WorkflowError(f"{subject}: {describe_error(error)}") from error


def is_within(path: str, directory: str) -> bool:
    return f"{path}/".startswith(f"{directory}/")


def _find_container_root(container_arguments: list[str]) -> str:
    """Returns where the container has the sandbox; see docs/containers.md."""
    return next(argument.removeprefix("--pwd=") for argument in container_arguments if argument.startswith("--pwd="))


class Sandbox(FileAccess):
    """Evaluates the terms of a request. This process has the sandbox at `root`, and the command at `visible_root`.

    The command's input files are moved to inputs/, with one directory for each original directory. Symbolic links would
    not do, because `mv`, `cp -a`, `tar` and `stat` act on the link.
    """

    def __init__(self, request: Request, container_arguments: list[str]) -> None:
        self.root = os.getcwd()
        self.has_container = bool(container_arguments)
        self.visible_root = _find_container_root(container_arguments) if self.has_container else self.root
        self.records = Records("in")
        super().__init__(self.records.written_files)
        self._source_files, self._locations = request.source_files, request.locations
        self._file_outputs = set(request.file_outputs)
        # A path that another call has put into a String must not name a file of this one.
        task_number = zlib.crc32(request.task_name.encode())
        self.work_directory, self._inputs_directory = f"work{task_number}", f"inputs/{task_number}"
        self._input_directories: dict[str, str] = {}
        self._paths_by_location: dict[str, str] = {}
        self._moved_paths: dict[str, str] = {}
        self._value_prefixes: dict[str, dict[str, None]] = {}  # Of the Files in each visible directory.
        self._values_by_stem: dict[str, list[str]] | None = None
        self._linked_paths: set[str] = set()
        self._library = Library(self)

    def evaluate_term(self, term: Term) -> Value.Base:
        return evaluate_term(term, self._library, self.records)

    def get_host_path(self, visible_path: str) -> str:
        is_inside = is_within(visible_path, self.visible_root)
        return self.root + visible_path.removeprefix(self.visible_root) if is_inside else visible_path

    def get_readable_path(self, value: str) -> str:
        return f"{self.root}/{self._find_input(value)}"

    def get_location(self, value: str) -> str:
        files = self.records.files.get(value)
        return files[0].location if files else self._locations.get(value, value)

    def get_size(self, value: str) -> int:
        size_bytes = self.records.find_size(value)
        return super().get_size(value) if size_bytes is None else size_bytes

    def write_file(self, name: str, contents: bytes) -> str:
        """Returns the visible path of the file `name`. One that exists is kept."""
        os.makedirs("written", exist_ok=True)
        with suppress(FileExistsError), open(f"written/{name}", "xb") as stream:
            stream.write(contents)
        return f"{self.visible_root}/written/{name}"

    def get_visible_path(self, value: str) -> str:
        if value in self.written_files:
            return self.write_file(os.path.basename(value), self.render_file(self.written_files[value]))
        location = self.get_location(value)
        if location not in self._paths_by_location:
            source, path = self._find_input(value), self._choose_path(location)
            os.makedirs(os.path.dirname(path), exist_ok=True)
            os.rename(source, path)
            self._paths_by_location[location] = self._moved_paths[source] = path
        visible_path = f"{self.visible_root}/{self._paths_by_location[location]}"
        prefixes = self._value_prefixes.setdefault(os.path.dirname(visible_path), {})
        prefixes[value.removesuffix(os.path.basename(value))] = None
        return visible_path

    def has_identical_file(self, value: str) -> bool:
        """Whether the command finds the contents of the source file `value` at that path on the worker."""
        import filecmp  # Few tasks pay for this import.

        is_readable = not self.has_container and os.path.isfile(value) and os.access(value, os.R_OK)
        return is_readable and filecmp.cmp(value, self.get_readable_path(value), shallow=False)

    def stage_sibling(self, visible_path: str, declared_sources: Iterable[str]) -> str:
        """For a path that was built from that of an input. Stages the file of that name, if this task has one."""
        if os.path.lexists(self.get_host_path(visible_path)):
            return visible_path
        directory, name = os.path.split(visible_path)
        prefixes = self._value_prefixes.get(directory, {})
        values = [prefix + name for prefix in prefixes]
        # An HTTP URL may have the name with escapes.
        values += [
            value
            for value in declared_sources
            if value.removesuffix(os.path.basename(value)) in prefixes and split_location(value)[1:] == (name, "")
        ]
        value = next(filter(self._find_input_name, values), None)
        return visible_path if value is None else self.get_visible_path(value)

    def translate_text(self, text: str) -> str:
        parts = []
        for part, values in self._match_paths(text):
            # A written file may list Files that this task does not get. check_text refuses a use of its value.
            with suppress(WorkflowError):
                if visible_paths := [self.get_visible_path(value) for value in values]:
                    part = os.path.dirname(visible_paths[0]) + part.removeprefix(os.path.dirname(values[0]))
            parts.append(part)
        return "".join(parts)

    def list_mentioned_files(self, text: str) -> list[str]:
        """Returns the values of the Files that translate_text stages."""
        return [value for _, values in self._match_paths(text) for value in values]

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

    def _choose_path(self, location: str) -> str:
        """URLs may differ only in their queries or escapes. Each after the first then gets another directory."""
        directory, name, query = split_location(location)
        for key in (directory, f"{directory}\0{query}", f"\0{location}"):
            next_directory = f"{self._inputs_directory}/{len(self._input_directories)}"
            if not os.path.lexists(path := f"{self._input_directories.setdefault(key, next_directory)}/{name}"):
                break
        return path

    def _match_paths(self, text: str) -> Iterator[tuple[str, list[str]]]:
        """Splits `text` before each path of a call, and yields each part with the Files of its directory and its stem.

        That covers the File itself, its index and the prefix of both. The records of all inputs must have been read.
        """
        if self._values_by_stem is None:
            self._values_by_stem = {value: [value] for value in self.written_files}
            for value in self.records.files:
                if self.records.find_path(value, self._file_outputs):
                    directory, name = os.path.split(value)
                    stem = name[:1] + name[1:].partition(".")[0]
                    self._values_by_stem.setdefault(f"{directory}/{stem}", []).append(value)
        head, *tails = text.split(CALL_FILE_PREFIX)
        yield head, []
        for part in (CALL_FILE_PREFIX + tail for tail in tails):
            ends = list(re.finditer(_PATH_END_PATTERN, part[:_MAX_PATH_LENGTH]))
            stems = (part[: end.start()] for end in reversed(ends) if self._is_stem_end(part[: end.start()], end[0]))
            values = self._values_by_stem.get(next(stems, ""), [])
            # The path may be that of another File of the call, which this task does not get.
            paths = (part[: end.start()] for end in reversed(ends) if end[0] != ".")
            known_path = next((path for path in paths if path in self.records.files), "")
            yield part, values if any(value.startswith(known_path) for value in values) else []

    def _is_stem_end(self, stem: str, next_character: str) -> bool:
        """A stem is a complete path if its File has no extension."""
        values = (self._values_by_stem or {}).get(stem, [])
        return stem in values or bool(values and re.match(_STEM_END_PATTERN, next_character))

    def _find_input_name(self, value: str) -> str | None:
        return self._source_files.get(value) or self.records.find_path(value, self._file_outputs)

    def _find_input(self, value: str) -> str:
        if name := self._find_input_name(value):
            return self._moved_paths.get(f"in/{name}", f"in/{name}")
        raise WorkflowError(
            f"path={value!r} is neither an input file of the workflow nor a File output that this task gets"
        )
