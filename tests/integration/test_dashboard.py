"""The dashboard in Chromium, and /metrics."""

import http.client
import json
import os
import re
import shutil
import signal
import socket
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any
from urllib.parse import SplitResult, urlsplit

import pytest
from emulated_cluster import EmulatedCluster
from group_harness import Group
from harness import Cluster, make_wait_command, reserve_port, wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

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
    # Selenium releases the port that it chooses before the driver binds it, so another test could take it.
    with reserve_port() as reservation:
        service = Service(shutil.which("chromedriver"), port=reservation.getsockname()[1])
        with webdriver.Chrome(options=options, service=service) as driver:
            yield driver


def get_url(cluster: Cluster) -> SplitResult:
    return urlsplit((cluster.state_directory / "dashboard-url").read_text().strip())


def fetch_path(url: SplitResult, path: str, method: str = "GET", **headers: str) -> tuple[int, str]:
    with closing(http.client.HTTPConnection(url.netloc, timeout=30)) as connection:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()


def get_text(browser: webdriver.Chrome, selector: str) -> Any:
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
    # A concurrent test may hold the default port for any period, and at most one of two schedulers gets it.
    clusters = [start_cluster(worker_count=0) for _ in range(2)]
    cluster = next(cluster for cluster in clusters if get_url(cluster).port != 7071)
    url = get_url(cluster)
    assert fetch_path(url, f"/?{url.query}")[0] == 200
    options = ("--state-directory", cluster.directory / "other", "--listen", "127.0.0.1:0", "--http", url.netloc)
    assert f"cannot listen on {url.netloc}" in cluster.run("scheduler", *options, exit_code=1).stderr
    cluster.kill_scheduler()
    with socket.socket() as reservation:  # Keeps other tests' connections off the port.
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((url.hostname, url.port))
        cluster.start_scheduler()
    assert get_url(cluster) == url


def test_idle_connections_use_bounded_descriptors(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(worker_count=0)
    url = get_url(cluster)
    assert cluster.scheduler is not None
    with ExitStack() as sockets:
        for _ in range(500):
            sockets.enter_context(socket.create_connection((url.hostname, url.port or 0)))
        assert fetch_path(url, f"/metrics?{url.query}")[0] == 200
        assert len(os.listdir(f"/proc/{cluster.scheduler.pid}/fd")) < 100


def open_page_with_failed_job(cluster: Cluster, browser: webdriver.Chrome) -> None:
    command = (
        rf"test $sample = 1 || {{ seq 100 >&2; printf 'caf\351 %s no index for %s' '{MARKUP}' $sample >&2; exit 3; }}"
    )
    job_id = cluster.submit(
        f"name = '{MARKUP}'\n[axes]\nsample = 5\n[tasks.mark_duplicates_and_recalibrate_bases]\n"
        f"for = ['sample']\nretries = 0\ncommand = {json.dumps(command)}\n"
    )
    cluster.run("wait", job_id, exit_code=1)
    browser.get(get_url(cluster).geturl())
    wait_for_text(browser, "#jobs", f"{job_id}. {MARKUP} failed")


def save_screenshot(browser: webdriver.Chrome, name: str) -> None:
    if directory := os.environ.get("HANDOFF_TEST_SCREENSHOTS"):
        browser.save_screenshot(f"{directory}/{name}.png")


def test_page_shows_why_tasks_failed_and_users_text_as_text(cluster: Cluster, browser: webdriver.Chrome) -> None:
    open_page_with_failed_job(cluster, browser)
    wait_for_text(browser, "#jobs table", "recalibrate_bases 1 / 5 0 4")
    for sample in (0, 2, 3, 4):
        wait_for_text(browser, "#jobs", f"recalibrate_bases/{sample} failed: attempt 1 on worker")
    wait_for_text(browser, "#jobs .failure", f"100 caf\ufffd {MARKUP} no index for")
    wait_for_text(browser, "#jobs .omissions", "Logs are shown for 3 of 4 failed tasks")
    wait_for_text(browser, "#totals", "Failed attempts 4")
    assert browser.find_elements(By.TAG_NAME, "img") == []
    assert browser.get_log("browser") == []


def test_page_is_readable_at_every_width(cluster: Cluster, browser: webdriver.Chrome) -> None:
    open_page_with_failed_job(cluster, browser)
    for width in (390, 600, 768, 900, 1180, 1181, 1400):
        metrics = {"width": width, "height": 2400, "deviceScaleFactor": 1, "mobile": False}
        browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        save_screenshot(browser, f"width-{width}")
        unreadable_texts = browser.execute_script("""
            const isCut = (element) => element.scrollWidth > element.clientWidth + 1 && element.clientWidth > 0;
            const isSqueezed = (element) => element.matches("td") && element.clientHeight > 60;
            return [...document.querySelectorAll("html, body *")]
              .filter((element) => isCut(element) || isSqueezed(element)).map((element) => element.innerText)""")
        assert unreadable_texts == [], width


def test_refresh_keeps_selection_scroll_positions_and_collapsed_cards(cluster, browser, tmp_path) -> None:
    cluster.submit([{"name": "blocked", "command": make_wait_command(tmp_path / "never")}])
    open_page_with_failed_job(cluster, browser)
    browser.find_element(By.CSS_SELECTOR, "#jobs summary").click()
    read_state = """return [getSelection().toString(), document.querySelector(".log").scrollTop,
        document.querySelector("details[data-key^='1 ']").open]"""
    browser.execute_script("""
        getSelection().selectAllChildren(document.querySelector(".failure .error"));
        document.querySelector(".log").scrollTop = -100""")
    expected_state = browser.execute_script(read_state)
    assert expected_state[0].startswith("task mark_duplicates") and expected_state[1:] == [-100, False]
    cluster.run("run", "--array", "1", "--", "true")
    wait_for_text(browser, "#jobs", "finished")
    assert browser.execute_script(read_state) == expected_state


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_page_marks_data_of_an_absent_scheduler_as_stale(start_cluster, closed_address, browser, signal_number) -> None:
    # Another test's scheduler could take the default port during the restart.
    cluster = start_cluster(scheduler_arguments=["--http", closed_address])
    open_page_with_failed_job(cluster, browser)
    content = browser.find_element(By.TAG_NAME, "main")
    cluster.scheduler.send_signal(signal_number)
    wait_for_text(browser, "#connection", "This page shows the state at")
    assert float(content.value_of_css_property("opacity")) < 1
    save_screenshot(browser, "stale")
    cluster.kill_scheduler()
    cluster.start_scheduler()
    wait_for_text(browser, "#connection", "Updated")
    assert content.value_of_css_property("opacity") == "1"


def list_dashboard_urls(group: Group) -> list[str]:
    return [row["dashboard_url"] for row in group.cluster.get_json("schedulers")]


def wait_for_shown_leader(browser: webdriver.Chrome, address: str) -> None:
    pattern = rf"{re.escape(address)}\s+leader\s+\S+\s+this page"
    wait_until(lambda: re.search(pattern, get_text(browser, "#schedulers")), f"the page shows the view of {address}")


def test_members_share_a_token_and_are_listed_with_their_urls(group: Group) -> None:
    urls = list_dashboard_urls(group)
    assert urls == [(directory / "dashboard-url").read_text().strip() for directory in group.directories]
    assert all(url in group.cluster.run("schedulers").stdout for url in urls)
    token = (group.directories[0] / "dashboard-token").read_text().strip()
    assert token not in group.cluster.access_file.read_text()
    for url in map(urlsplit, urls):
        assert fetch_path(url, "/metrics", Authorization=f"Bearer {token}")[0] == 200
        assert fetch_path(url, "/metrics")[0] == 401


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_page_follows_the_leader(group: Group, browser: webdriver.Chrome, signal_number: int) -> None:
    leader, follower, _ = group.wait_for_all_members()
    urls = list_dashboard_urls(group)
    group.cluster.submit([{"name": "cohort", "priority": 0}, {"name": "a", "command": "true"}])
    browser.get(urls[follower])
    wait_for_text(browser, "main", "1. cohort running")
    wait_for_shown_leader(browser, group.addresses[leader])
    group.processes.pop(leader).send_signal(signal_number)
    group.cluster.scheduler = group.processes[follower]
    next_leader = group.wait_for_leader(excluded=leader)
    wait_for_shown_leader(browser, group.addresses[next_leader])
    wait_for_text(browser, "main", "1. cohort running")
    assert browser.current_url == urls[follower]  # Opening another URL would send the token.
    wait_for_text(browser, "#group", f"{group.addresses[leader]} unreachable")
    save_screenshot(browser, "failover")


def test_page_and_command_say_that_no_member_leads(group: Group, browser: webdriver.Chrome) -> None:
    leader, follower, last_member = group.wait_for_all_members()
    browser.get(list_dashboard_urls(group)[leader])
    wait_for_text(browser, "#group", f"{group.addresses[last_member]} follower")
    assert group.cluster.run("schedulers").stderr == ""
    group.kill_members(leader, follower)
    wait_for_text(browser, "#group", "No member leads and work is paused")
    assert "leader" not in get_text(browser, "#schedulers")
    save_screenshot(browser, "paused")
    assert "work is paused" in group.cluster.run("schedulers").stderr
    group.kill_members(last_member)
    wait_for_text(browser, "#group", "This browser reaches no member's dashboard")
    wait_for_text(browser, "#group", f"{group.addresses[last_member]} unknown")
    save_screenshot(browser, "no-member")


def test_page_names_the_tunnel_to_a_leader_that_it_cannot_reach(group: Group, browser: webdriver.Chrome) -> None:
    leader, follower, _ = group.wait_for_all_members()
    urls = list_dashboard_urls(group)
    port = urlsplit(urls[leader]).port
    browser.execute_cdp_cmd("Network.enable", {})
    browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": [f"*:{port}/*"]})
    browser.get(urls[follower])
    wait_for_text(browser, "#group", f"{group.addresses[leader]} leads")
    wait_for_text(browser, "#group", f"ssh -L {port}:127.0.0.1:{port} 127.0.0.1")
    assert not browser.find_element(By.TAG_NAME, "main").is_displayed()
    save_screenshot(browser, "tunnel")
    browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": []})
    wait_for_shown_leader(browser, group.addresses[leader])
    wait_until(browser.find_element(By.TAG_NAME, "main").is_displayed)


def test_page_shows_failures_of_every_array_and_of_delayed_tasks(cluster: Cluster, browser: webdriver.Chrome) -> None:
    colored_command = r"printf '\033[1;31mquota\033[0m \033]0;title\007exceeded\033(B\033[K' >&2; exit 7"
    job_id = cluster.submit(f"""
        [axes]
        sample = 4
        [tasks.align]
        for = ["sample"]
        retries = 0
        command = "echo no index >&2; exit 3"
        [tasks.call]
        for = ["sample"]
        retries = 0
        command = "echo no model >&2; exit 4"
        [tasks.download]
        retry_delay = "1h"
        command = {json.dumps(colored_command)}
    """)
    browser.get(get_url(cluster).geturl())
    wait_for_text(browser, "#jobs .omissions", "Logs are shown for 6 of 8 failed tasks")
    wait_for_text(browser, "#jobs .failures", "task download waits for its retry_delay of 1h")
    logs = [element.text for element in browser.find_elements(By.CSS_SELECTOR, ".log")]
    assert logs == ["no index"] * 3 + ["no model"] * 3 + ["quota exceeded"]
    save_screenshot(browser, "failures")
    cluster.run("cancel", job_id)
    wait_until(lambda: "retry_delay" not in get_text(browser, "#jobs"), "the cancelled task no longer waits")


def test_page_names_a_lost_worker_that_returned_with_an_empty_disk(start_cluster, browser) -> None:
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--lease", "2s"])
    cluster.start_worker(name="steady")
    worker = cluster.start_worker(name="wiped")
    worker.process.kill()
    worker.process.wait()
    wait_until(lambda: cluster.get_json("workers")[1]["state"] == "lost", "the worker is lost")
    shutil.rmtree(worker.directory)
    cluster.start_worker(name="wiped")
    browser.get(get_url(cluster).geturl())
    wait_for_text(browser, "#lost-workers", "wiped (now active)")
    assert {row["name"]: row["loss_count"] for row in cluster.get_json("workers")}["wiped"] == 1


def test_page_lists_the_jobs_that_ended_last(cluster: Cluster, browser: webdriver.Chrome, tmp_path: Path) -> None:
    cluster.submit([{"name": "oldest", "priority": 0}, {"name": "a", "command": make_wait_command(tmp_path / "end")}])
    for _ in range(11):
        cluster.run("run", "--array", "1", "--", "true")
    (tmp_path / "end").touch()
    browser.get(get_url(cluster).geturl())
    wait_for_text(browser, "#jobs summary", "1. oldest finished")
    wait_for_text(browser, "#jobs", "Not shown: 2 that ended earlier")


def test_page_shows_eta_of_job_and_array(cluster: Cluster, browser: webdriver.Chrome) -> None:
    cluster.run("submit", "--array", "1-4000", "--", "sleep", "1")
    browser.get(get_url(cluster).geturl())
    for selector in (".eta", "td[data-title=ETA]"):
        wait_until(lambda selector=selector: re.search(r"\d+ min$", get_text(browser, selector)), selector)


def test_page_shows_current_disk_use_and_filters_by_state(start_cluster, browser, tmp_path) -> None:
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", "1000KiB"])
    cluster.start_worker(name="spare")
    cluster.run("worker", "drain", "spare", "--wait")
    job_id = cluster.submit(
        [
            {"name": "a", "command": "head -c 256000 /dev/zero > out/x", "outputs": ["x"]},
            {"name": "b", "command": make_wait_command(tmp_path / "end"), "inputs": ["a/x"]},
        ]
    )
    browser.get(get_url(cluster).geturl())
    Select(browser.find_element(By.ID, "range")).select_by_value("2")
    Select(browser.find_element(By.ID, "state")).select_by_value("active")
    wait_for_text(browser, "#workers td[data-title=Full]", "25%")
    wait_for_text(browser, "#totals", "Disks full 25%")
    wait_for_text(browser, "#charts", "Disk now 250.0 KiB")
    (tmp_path / "end").touch()
    cluster.run("wait", job_id)
    wait_for_text(browser, "#charts", "Disk now 0 B, peak 250.0 KiB")
    Select(browser.find_element(By.ID, "state")).select_by_visible_text("drained (1)")
    wait_for_text(browser, "#worker-count", "1 of 1")
    assert get_text(browser, "#workers td") == "spare"


def test_page_filters_and_sorts_400_workers(tmp_path: Path, browser: webdriver.Chrome) -> None:
    with EmulatedCluster(tmp_path / "cluster", timeout_seconds=90) as cluster:
        cluster.start_scheduler()
        cluster.start_workers(400)
        browser.get(cluster.get_dashboard_url())
        wait_for_text(browser, "#totals", "Active workers 400 / 400")
        assert browser.find_element(By.CLASS_NAME, "heatmap").get_attribute("height") == "400"
        save_screenshot(browser, "400-workers")
        browser.find_element(By.ID, "show-more").click()
        wait_for_text(browser, "#worker-count", "50 of 400")
        browser.find_element(By.ID, "filter").send_keys("emulated-39")
        wait_for_text(browser, "#worker-count", "11 of 11")
        browser.find_element(By.XPATH, "//button[text()='Worker']").click()
        assert get_text(browser, "#workers td") == "emulated-399"
        assert browser.get_log("browser") == []
