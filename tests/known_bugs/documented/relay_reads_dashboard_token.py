"""An open page sends its token to a program that has taken the dashboard's port and relays to the real dashboard.

The scheduler restarts on another port. With --control, it also gets a new token, so the challenge fails.

Requires: chromedriver
"""

import contextlib
import inspect
import sys

from scenario import IS_CONTROL, REPOSITORY, holds_within, run_scenario, wait_until

sys.path += [str(REPOSITORY / name) for name in ("python", "bench/emulator")]

from test_dashboard import browser, get_text, get_url  # isort: skip
from test_dashboard_security import relay_requests  # isort: skip


def show_bug(cluster):
    cluster.start_scheduler("--http", cluster.reserve_address())
    cluster.start_worker(name="first")
    url = get_url(cluster)
    with contextlib.contextmanager(inspect.unwrap(browser))(cluster.directory) as driver:
        driver.get(url.geturl())
        wait_until(lambda: "first" in get_text(driver, "body"), "the page shows the worker")
        cluster.kill_scheduler()
        if IS_CONTROL:
            (cluster.state_directory / "dashboard-token").unlink()
        cluster.start_scheduler("--http", cluster.reserve_address())
        wait_until(lambda: get_url(cluster).port != url.port, "the dashboard has another port")
        with relay_requests(url, get_url(cluster)) as paths:
            wait_until(lambda: paths, "the page polls the port")
            if holds_within(lambda: any(url.query in path for path in paths), 10):
                return "the relay has received the token"


run_scenario(show_bug)
