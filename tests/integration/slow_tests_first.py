"""A pytest plugin that starts slow tests early, so that a parallel run does not end with one of them."""

import json
from pathlib import Path

import pytest

MIN_SLOW_SECONDS = 15


def order_tests(test_ids: list[str], durations: dict[str, float]) -> list[str]:
    """Spreads the slow tests evenly over the first half, the slowest first, and keeps the order of the others.

    pytest-xdist gives each process a batch of consecutive tests, so adjacent slow tests would run one after the other.
    """
    slow_ids = [test_id for test_id in test_ids if durations.get(test_id, 0) >= MIN_SLOW_SECONDS]
    ordered_ids = [test_id for test_id in test_ids if test_id not in slow_ids]
    for rank, test_id in enumerate(sorted(slow_ids, key=lambda test_id: -durations[test_id])):
        ordered_ids.insert(rank * len(test_ids) // (2 * len(slow_ids)), test_id)
    return ordered_ids


class SlowTestsFirst:
    """Orders the tests by the durations in the file `path`, and replaces those with the durations of this run."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._durations: dict[str, float] = {}

    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        if self._path.exists():
            items_by_id = {item.nodeid: item for item in items}
            assert len(items_by_id) == len(items), "two tests have the same id"
            ordered_ids = order_tests(list(items_by_id), json.loads(self._path.read_text()))
            items[:] = [items_by_id[test_id] for test_id in ordered_ids]

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._durations[report.nodeid] = self._durations.get(report.nodeid, 0) + report.duration

    def pytest_sessionfinish(self, session: pytest.Session) -> None:
        if not hasattr(session.config, "workerinput"):
            self._path.parent.mkdir(exist_ok=True)
            self._path.write_text(json.dumps(self._durations, indent=0))
