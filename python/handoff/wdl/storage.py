"""Accesses URLs through `handoff storage`, which knows the endpoints and the credentials."""

from __future__ import annotations

import os
import subprocess

from handoff.wdl.library import FileAccess
from handoff.wdl.terms import WorkflowError

_SOURCE_SCHEMES = ("s3", "https", "http", "file")


def is_url(path: str) -> bool:
    return "://" in path


def make_absolute(path: str, directory: str = "") -> str:
    return path if is_url(path) else os.path.abspath(os.path.join(directory, path))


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

    def __init__(self, write_directory: str, download_directory: str) -> None:
        super().__init__(write_directory)
        self._download_directory = download_directory
        self._download_paths: dict[str, str] = {}
        self._url_sizes: dict[str, int] = {}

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
