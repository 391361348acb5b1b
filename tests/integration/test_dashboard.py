"""The dashboard in Chromium, and /metrics."""

import http.client
import os
import shutil
import socket
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Any
from urllib.parse import SplitResult, urlsplit

import pytest
from emulated_cluster import EmulatedCluster
from harness import Cluster, make_wait_command, wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

MARKUP = '<img src=x onerror="document.title=1">'


@pytest.fixture
def browser(tmp_path: Path) -> Iterator[webdriver.Chrome]:
    options = webdriver.ChromeOptions()
    for flag in (
        "headless",
        "disable-gpu",
        "disable-background-networking",
        "disable-component-update",
        "no-first-run",
    ):
        options.add_argument(f"--{flag}")
    options.add_argument(f"--user-data-dir={tmp_path / 'chromium'}")
    options.add_argument("--window-size=1400,1300")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    with webdriver.Chrome(options=options, service=Service(shutil.which("chromedriver"))) as driver:
        yield driver


def get_url(cluster: Cluster) -> SplitResult:
    return urlsplit((cluster.state_directory / "dashboard-url").read_text().strip())


def fetch_path(url: SplitResult, path: str, method: str = "GET", **headers: str) -> tuple[int, str]:
    with closing(http.client.HTTPConnection(url.netloc, timeout=30)) as connection:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()


def get_text(browser: webdriver.Chrome, selector: str) -> Any:
    """Reads in one step, because the page replaces its elements on every refresh."""
    return browser.execute_script("return document.querySelector(arguments[0])?.innerText ?? ''", selector)


def wait_for_text(browser: webdriver.Chrome, selector: str, text: str) -> None:
    wait_until(lambda: text in " ".join(get_text(browser, selector).split()), f"{selector} shows {text}")


def test_every_path_requires_token_that_outlives_restart(cluster: Cluster) -> None:
    url = get_url(cluster)
    token = url.query.removeprefix("token=")
    assert url.hostname == "127.0.0.1"
    assert (cluster.state_directory / "dashboard-url").stat().st_mode & 0o077 == 0
    assert token not in cluster.read_log("scheduler")
    for path in ("/", "/metrics", "/view/0"):
        assert fetch_path(url, path)[0] == 401
        assert fetch_path(url, f"{path}?token={token[:-1]}")[0] == 401
        assert fetch_path(url, path, Authorization="Bearer ")[0] == 401
        assert fetch_path(url, f"{path}?token={token}")[0] == 200
        assert fetch_path(url, path, Authorization=f"Bearer {token}")[0] == 200
    assert fetch_path(url, f"/view/3?token={token}")[0] == 404
    assert fetch_path(url, f"/?token={token}", "DELETE")[0] == 501
    cluster.kill_scheduler()
    cluster.start_scheduler()
    assert get_url(cluster).query == url.query


def test_metrics_follow_job(cluster: Cluster, tmp_path: Path) -> None:
    tasks = [{"name": "a", "command": "true"}, {"name": "b", "command": make_wait_command(tmp_path / "never")}]
    cluster.wait_for_task(cluster.submit([{"name": 'my "job"', "priority": 0}, *tasks]), "a", "finished")
    url = get_url(cluster)
    lines = fetch_path(url, f"/metrics?{url.query}")[1].splitlines()
    assert "handoff_commits_total 1" in lines
    assert 'handoff_workers{state="active"} 2' in lines
    assert r'handoff_job_tasks{job_id="1",job_name="my \"job\"",state="finished"} 1' in lines


def test_taken_port_stops_scheduler_only_if_requested(start_cluster: Callable[..., Cluster]) -> None:
    with socket.socket() as default_port:
        with suppress(OSError):  # A concurrent test has taken it.
            default_port.bind(("127.0.0.1", 7071))
            default_port.listen()
        cluster = start_cluster(worker_count=0)
    url = get_url(cluster)
    assert fetch_path(url, f"/?{url.query}")[0] == 200
    options = ("--state-directory", cluster.directory / "other", "--listen", "127.0.0.1:0", "--http", url.netloc)
    assert f"cannot listen on {url.netloc}" in cluster.run("scheduler", *options, exit_code=1).stderr


def test_idle_connections_use_bounded_descriptors(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(worker_count=0)
    url = get_url(cluster)
    assert cluster.scheduler is not None
    with ExitStack() as sockets:
        for _ in range(500):
            sockets.enter_context(socket.create_connection((url.hostname, url.port or 0)))
        assert fetch_path(url, f"/metrics?{url.query}")[0] == 200
        assert len(os.listdir(f"/proc/{cluster.scheduler.pid}/fd")) < 100


def test_page_shows_progress_and_users_text_as_text(cluster: Cluster, browser: webdriver.Chrome) -> None:
    job_id = cluster.submit(
        f"name = '{MARKUP}'\n[axes]\nsample = 4\n"
        "[tasks.align]\nfor = ['sample']\nretries = 0\ncommand = 'test $sample != 3'\n"
    )
    cluster.run("wait", job_id, exit_code=1)
    browser.get(get_url(cluster).geturl())
    wait_for_text(browser, "#jobs summary", f"1. {MARKUP} failed")
    wait_for_text(browser, "#jobs table", "align 3 / 4 0 1")
    wait_for_text(browser, "#jobs p.error", "task align/3 failed")
    wait_for_text(browser, "#totals", "Failed attempts 1")
    assert browser.find_elements(By.TAG_NAME, "img") == []
    assert browser.get_log("browser") == []
    cluster.kill_scheduler()
    wait_for_text(browser, "#connection", "No data from the scheduler")


def test_page_filters_and_sorts_400_workers(tmp_path: Path, browser: webdriver.Chrome) -> None:
    with EmulatedCluster(tmp_path / "cluster", timeout_seconds=90) as cluster:
        cluster.start_scheduler()
        cluster.start_workers(400)
        browser.get(cluster.get_dashboard_url())
        wait_for_text(browser, "#totals", "Active workers 400 / 400")
        assert browser.find_element(By.CLASS_NAME, "heatmap").get_attribute("height") == "400"
        browser.find_element(By.ID, "show-more").click()
        wait_for_text(browser, "#worker-count", "50 of 400")
        browser.find_element(By.ID, "filter").send_keys("emulated-39")
        wait_for_text(browser, "#worker-count", "11 of 11")
        browser.find_element(By.XPATH, "//button[text()='Worker']").click()
        assert get_text(browser, "#workers td") == "emulated-399"
        assert browser.get_log("browser") == []
