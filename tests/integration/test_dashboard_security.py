"""The dashboard against requests without the token, and against other programs on its ports."""

import contextlib
import http.client
import http.server
import os
import resource
import socket
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from group_harness import Group
from harness import wait_until
from test_dashboard import browser, fetch_path, get_url, list_dashboard_urls, wait_for_text  # noqa: F401


def measure_dashboard_cpu_share(process):
    """Returns the fraction of the next second in which the dashboard's thread runs or waits for a CPU."""
    threads = Path(f"/proc/{process.pid}/task").iterdir()
    thread = next(thread for thread in threads if (thread / "comm").read_text() == "dashboard\n")
    start_ns, start_time = sum(map(int, (thread / "schedstat").read_text().split()[:2])), time.monotonic_ns()
    time.sleep(1)
    return (sum(map(int, (thread / "schedstat").read_text().split()[:2])) - start_ns) / (
        time.monotonic_ns() - start_time
    )


def test_long_chunk_size_lines_leave_no_connections_and_no_busy_thread(start_cluster):
    cluster = start_cluster(worker_count=0)
    url = get_url(cluster)
    for _ in range(200):
        # The server closes the connection with unread bytes, which resets it.
        with socket.create_connection((url.hostname, url.port), 30) as connection, contextlib.suppress(ConnectionError):
            connection.sendall(b"GET / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + b"1" * (40 << 10))
            assert connection.recv(1) == b""
    assert fetch_path(url, f"/metrics?{url.query}")[0] == 200
    assert len(os.listdir(f"/proc/{cluster.scheduler.pid}/fd")) < 100
    wait_until(lambda: measure_dashboard_cpu_share(cluster.scheduler) < 0.5, "the thread is idle", timeout=20)


def test_failed_accept_is_repeated_without_a_busy_loop(start_cluster):
    cluster = start_cluster(worker_count=0)
    url = get_url(cluster)
    limits = resource.prlimit(cluster.scheduler.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(cluster.scheduler.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    with socket.create_connection((url.hostname, url.port), timeout=30) as connection:
        connection.sendall(f"GET /?{url.query} HTTP/1.1\r\n\r\n".encode())
        wait_until(lambda: measure_dashboard_cpu_share(cluster.scheduler) < 0.5, "the thread is idle", timeout=5)
        resource.prlimit(cluster.scheduler.pid, resource.RLIMIT_NOFILE, limits)
        assert connection.recv(12) == b"HTTP/1.1 200"


def fetch_bytes(url, path):
    with contextlib.closing(http.client.HTTPConnection(url.netloc, timeout=30)) as connection:
        connection.request("GET", path)
        return connection.getresponse().read()


@contextlib.contextmanager
def relay_requests(url, target_url):
    """Listens at `url`, answers with the responses of `target_url`, and yields the list of the requested paths."""
    paths = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            paths.append(self.path)
            body = fetch_bytes(target_url, self.path)
            self.send_response(200)
            self.send_header("Access-Control-Allow-Origin", "*")
            self.end_headers()
            self.wfile.write(body)

    with http.server.ThreadingHTTPServer((url.hostname, url.port), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield paths
        finally:
            server.shutdown()


def test_relay_to_the_dashboard_learns_neither_the_token_nor_a_view(stopped_cluster, browser):  # noqa: F811
    cluster = stopped_cluster
    cluster.start_scheduler("--http", cluster.reserve_address())
    url = get_url(cluster)
    browser.get(url.geturl())
    wait_for_text(browser, "#connection", "Updated")
    cluster.kill_scheduler()
    cluster.start_scheduler("--http", cluster.reserve_address())
    wait_until(lambda: get_url(cluster).port != url.port, "the dashboard has another port")
    new_url = get_url(cluster)
    cluster.start_worker(name="private-name")
    with relay_requests(url, new_url) as paths:
        wait_for_text(browser, "body", "private-name")
    assert paths and [path for path in paths if url.query.removeprefix("token=") in path] == []
    assert b"private-name" in fetch_bytes(new_url, f"/view/0?{url.query}")
    view_path = next(path for path in paths if path.startswith("/view/"))
    replayed_bodies = [fetch_bytes(new_url, view_path) for _ in range(2)]
    assert all(b"private-name" not in body for body in replayed_bodies)
    assert replayed_bodies[0][:12] != replayed_bodies[1][:12]  # They have the same key, so their IVs must differ.
    assert fetch_path(new_url, f"/metrics?{urlsplit(view_path).query}")[0] == 401


def test_page_refuses_a_view_that_is_not_encrypted_with_its_token(start_cluster, browser):  # noqa: F811
    cluster = start_cluster(worker_count=0)
    browser.get(get_url(cluster).geturl())
    wait_for_text(browser, "#connection", "Updated")
    view = fetch_path(get_url(cluster), f"/view/0?{get_url(cluster).query}")[1]
    browser.execute_script("window.fetch = async () => new Response(arguments[0])", view)
    wait_for_text(browser, "#connection", "Another program answers")


@pytest.mark.parametrize("replaces_own_member", [False, True])
def test_page_does_not_send_the_token_to_another_program(stopped_cluster, browser, replaces_own_member):  # noqa: F811
    group = Group(stopped_cluster)
    for index in range(3):
        group.arguments = ("--http", stopped_cluster.reserve_address())
        group.start_members(index)
    leader, follower, last_member = group.wait_for_all_members()
    urls = list_dashboard_urls(group)
    browser.get(urls[leader])
    wait_for_text(browser, "#group", f"{group.addresses[last_member]} follower")
    wait_for_text(browser, "#group", f"{group.addresses[follower]} follower")
    group.kill_members(leader, follower)
    wait_for_text(browser, "#group", "No member leads")
    replaced_url = urlsplit(urls[leader if replaces_own_member else follower])
    with relay_requests(replaced_url, urlsplit(urls[last_member])) as paths:
        wait_until(lambda: len(paths) >= 3, "the page polls the port")
    group.kill_members(last_member)
    assert [path for path in paths if replaced_url.query.removeprefix("token=") in path] == []
