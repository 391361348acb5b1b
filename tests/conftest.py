"""Isolates concurrent tests from each other's CPU load, and deletes their files."""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

HAS_FAILED = pytest.StashKey[bool]()


def pytest_configure(config):
    """Gives each process of pytest-xdist its own session.

    With autogroups, Linux divides CPU time equally among sessions. In a shared one, a scheduler under test would
    compete with the threads of all other tests and builds for one share, and stall for longer than a lease.
    """
    if hasattr(config, "workerinput"):
        os.setsid()


def delete_test_files(directory):
    """Keeps `directory` itself, because pytest would give its name to a later test."""
    # A worker that was killed together with its supervisor leaves the link through which its tasks reach TMPDIR.
    for link in Path("/tmp").glob("handoff-*"):
        with suppress(OSError):  # The path is no link, or its worker has just removed it.
            if link.readlink().is_relative_to(directory):
                link.unlink()
    subprocess.run(["chmod", "--recursive", "--quiet", "u+rwX", directory])
    subprocess.run(["rm", "--recursive", "--force", "--one-file-system", *directory.iterdir()])


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Only a failed test keeps its files. pytest 7.2 would keep those of all tests of the last three runs."""
    report = (yield).get_result()
    item.stash[HAS_FAILED] = item.stash.get(HAS_FAILED, False) or report.failed
    if call.when == "teardown" and not item.stash[HAS_FAILED] and "tmp_path" in item.funcargs:
        delete_test_files(item.funcargs["tmp_path"])
