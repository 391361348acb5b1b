"""Accesses URLs through `handoff storage`, which knows the endpoints and the credentials."""

from __future__ import annotations

import os
import subprocess

from handoff.wdl.library import FileAccess
from handoff.wdl.paths import is_url, make_absolute
from handoff.wdl.terms import WorkflowError, WrittenFile

_SOURCE_SCHEMES = ("s3", "https", "http", "file")
_OUTAGE_PREFIX = "storage unavailable: "  # Of an error of `handoff storage size`.


def check_source(path: str) -> str | None:
    """Returns the reason why `path` cannot be the value of a File, or None. The submit looks URLs up."""
    if not is_url(path):
        reason = "is a directory" if os.path.isdir(path) else "is not an existing file"
        return None if os.path.isfile(path) else f"path={path!r} {reason}"
    if path.partition("://")[0] not in _SOURCE_SCHEMES:
        return f"url={path!r} has none of the supported schemes {', '.join(_SOURCE_SCHEMES)}"
    return None


def _run_storage_command(verb: str, url: str) -> bytes:
    process = subprocess.run(["handoff", "storage", verb, "--", url], stdin=subprocess.DEVNULL, capture_output=True)
    if process.returncode != 0:
        raise WorkflowError(process.stderr.decode(errors="replace").strip().removeprefix("handoff: "))
    return process.stdout


def read_url(url: str) -> bytes:
    return _run_storage_command("read", url)


class SourceFiles(FileAccess):
    """The client's access to local files and URLs. It downloads a URL once, to `download_directory`."""

    def __init__(self, download_directory: str, written_files: dict[str, WrittenFile]) -> None:
        super().__init__(written_files)
        self._download_directory = download_directory
        self._download_paths: dict[str, str] = {}
        self._url_sizes: dict[str, int] = {}
        self._existence: dict[str, bool] = {}
        self._outage_errors: dict[str, WorkflowError] = {}
        self._directories: dict[str, str] = {}
        self._directories_by_real_path: dict[str, str] = {}

    def has_file(self, value: str) -> bool:
        if value not in self._existence:
            try:
                self._existence[value] = not check_source(value) and self.get_size(value) >= 0
            except WorkflowError as error:
                self._existence[value] = False
                if str(error).startswith(_OUTAGE_PREFIX):
                    self._outage_errors[value] = error
        return self._existence[value]

    def check_lookup(self, value: str) -> None:
        """Raises if has_file has returned False for `value` because of an outage."""
        if value in self._outage_errors:
            raise self._outage_errors[value]

    def find_location(self, value: str) -> str:
        """A local directory has its first spelling, so that a new target of a symbolic link alone outdates nothing."""
        path = value.removeprefix("file://")
        if is_url(path):
            return path
        directory, name = os.path.split(path)
        if directory not in self._directories:
            real_path = os.path.realpath(directory)
            self._directories[directory] = self._directories_by_real_path.setdefault(
                real_path, make_absolute(directory)
            )
        return os.path.join(self._directories[directory], name)

    def get_readable_path(self, value: str) -> str:
        if not is_url(value):
            return value
        if value not in self._download_paths:
            path = f"{self._download_directory}/download-{len(self._download_paths)}"
            with open(path, "wb") as stream:
                stream.write(read_url(value))
            self._download_paths[value] = path
        return self._download_paths[value]

    def get_size(self, value: str) -> int:
        if not is_url(value):
            return super().get_size(value)
        if value not in self._url_sizes:
            self._url_sizes[value] = int(_run_storage_command("size", value))
        return self._url_sizes[value]
