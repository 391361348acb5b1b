"""A leader that was paused while another took over."""

import signal
import socket
from urllib.parse import urlsplit

from harness import TIMEOUT_SECONDS, wait_until


def test_deposed_leader_does_not_serve_old_metrics(group):
    # The request races with the member's first tick after the pause, and wins in most rounds.
    for _ in range(3):
        leader = group.wait_for_all_members()[0]
        url = urlsplit(wait_until(lambda index=leader: group.cluster.get_json("schedulers")[index]["dashboard_url"]))
        job_id = group.cluster.submit([{"name": "t", "command": "true", "resources": {"absent": 1}}])
        group.processes[leader].send_signal(signal.SIGSTOP)
        try:
            group.wait_for_leader(excluded=leader)
            group.cluster.run("cancel", job_id)
            connection = socket.create_connection((url.hostname, url.port), TIMEOUT_SECONDS)
            connection.sendall(f"GET /metrics?{url.query} HTTP/1.0\r\n\r\n".encode())
        finally:
            group.processes[leader].send_signal(signal.SIGCONT)
        with connection, connection.makefile() as stream:
            response = stream.read()
        assert "handoff_scheduler_state" in response
        assert 'handoff_jobs{state="running"} 1' not in response
