"""The paths and URLs of Files. A location is the absolute path or the URL that identifies a file."""

from __future__ import annotations

import os
from typing import NamedTuple


class LocationParts(NamedTuple):
    """`query` is that of an HTTP URL. Files with the same `directory` lie side by side."""

    directory: str
    name: str
    query: str


def is_url(path: str) -> bool:
    return "://" in path


def is_relative(path: str) -> bool:
    return not is_url(path) and not path.startswith("/")


def make_absolute(path: str) -> str:
    """Resolves symbolic links only before a `..`, whose meaning depends on them."""
    if is_url(path):
        return path
    head, separator, tail = f"{os.path.join(os.getcwd(), path)}/".rpartition("/../")
    return os.path.normpath(os.path.join(os.path.realpath(head + separator), f"./{tail}") if separator else tail)


def split_location(location: str) -> LocationParts:
    """Only an HTTP URL has a query and escapes. Any other URL is literal."""
    if not location.startswith(("http://", "https://")):
        directory, _, name = location.rpartition("/")
        return LocationParts(directory, name, "")
    import urllib.parse  # Few tasks pay for this import.

    url = urllib.parse.urlsplit(location)
    directory, _, name = urllib.parse.unquote(url.path, errors="surrogateescape").rpartition("/")
    name = "index.html" if name in ("", ".", "..") else name
    return LocationParts(f"{url.scheme}://{url.netloc}{directory}", name, url.query)
