"""A request without the token makes the dashboard spin for ever and keeps its descriptor, beyond the limit of 64.

The request is chunked, and its chunk-size line is longer than the read watermark of 32 KiB. libevent 2.1.12 then
stops reading that socket, so it sees neither the timeout, nor the peer's close, nor the shutdown(2) that evicts it.
The script sends REQUEST_COUNT such requests, one after another, and closes each connection. The scheduler has
RLIMIT_NOFILE=1024. Expected: at most 64 HTTP connections stay open, and commands are answered.

--control sends a chunk-size line of 16 KiB.

Duration: 40 s
"""

import os
import resource
import socket
import subprocess
import sys
import time
from pathlib import Path

from cluster import BINARY, Cluster, find_free_port

LINE_BYTES = (16 if "--control" in sys.argv else 40) * 1024
REQUEST_COUNT = 1100
DESCRIPTOR_LIMIT = 1024


def measure_cpu_share(process):
    def read_cpu_seconds():
        fields = Path(f"/proc/{process.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    start_seconds = read_cpu_seconds()
    time.sleep(2)
    return (read_cpu_seconds() - start_seconds) / 2


def count_descriptors(process):
    return len(os.listdir(f"/proc/{process.pid}/fd"))


def send_request(port):
    with socket.create_connection(("127.0.0.1", port), timeout=5) as connection:
        connection.sendall(b"GET / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + b"1" * LINE_BYTES)
        time.sleep(0.005)


def main():
    with Cluster() as cluster:
        http_port = find_free_port()
        # The log is discarded, because libevent writes a line for each failed accept(2).
        scheduler = subprocess.Popen(
            [BINARY, "scheduler", "--state-directory", cluster.directory / "state", "--http", f"127.0.0.1:{http_port}"],
            env=cluster.environment,
            stderr=subprocess.DEVNULL,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT)),
        )
        cluster.processes.append(scheduler)
        cluster.start_worker("worker", "--cpus", "1")
        cluster.wait_for_workers("worker")
        initial_count = count_descriptors(scheduler)

        send_request(http_port)
        time.sleep(11)
        print(f"11 s after one closed request: cpu_share={measure_cpu_share(scheduler):.2f}")
        for _ in range(REQUEST_COUNT):
            send_request(http_port)
        time.sleep(11)
        open_count = count_descriptors(scheduler) - initial_count
        print(f"11 s after {REQUEST_COUNT} closed requests: open_connection_count={open_count}")
        result = cluster.run_command("workers")
        print(f"`handoff workers`: exit_code={result.returncode} {result.stderr.strip()}")
        if open_count > 64 or result.returncode != 0:
            print("BUG: closed connections without the token keep the scheduler's descriptors")
            return 1
        print("OK: at most 64 HTTP connections are open, and the scheduler answers")
        return 0


sys.exit(main())
