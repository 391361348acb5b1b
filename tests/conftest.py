"""Isolates concurrent tests from each other's CPU load, and deletes their files."""

import os

import pytest
from harness import delete_test_files

HAS_FAILED = pytest.StashKey[bool]()


def pytest_configure(config):
    """Gives each process of pytest-xdist its own session.

    With autogroups, Linux divides CPU time equally among sessions. In a shared one, a scheduler under test would
    compete with the threads of all other tests and builds for one share, and stall for longer than a lease.
    """
    if hasattr(config, "workerinput"):
        os.setsid()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Only a failed test keeps its files. pytest 7.2 would keep those of all tests of the last three runs."""
    report = (yield).get_result()
    item.stash[HAS_FAILED] = item.stash.get(HAS_FAILED, False) or report.failed
    if call.when == "teardown" and not item.stash[HAS_FAILED] and "tmp_path" in item.funcargs:
        delete_test_files(item.funcargs["tmp_path"])
