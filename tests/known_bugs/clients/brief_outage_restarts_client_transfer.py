"""A client's upload or download restarts at byte 0 if its first reconnect fails, so periodic outages prevent it.

A proxy before the data port resets each connection after 8 MB, and closes new ones for 0.2 s. The file has 20 MB.
With --control, the proxy accepts the reconnect at once.
"""

import contextlib
import os
import socket
import subprocess
import threading
import time

from harness import IS_CONTROL, Cluster, find_free_port, run_scenario

SIZE_BYTES = 20_000_000
CONNECTION_LIMIT_BYTES = 8_000_000
OUTAGE_S = 0 if IS_CONTROL else 0.2
TIMEOUT_S = 20
JOBS = {
    "upload": 'files.reads = "reads"\n[tasks.count]\ninputs = ["files/reads"]\ncommand = "true"\n',
    "download": f'[tasks.a]\noutputs = ["x"]\nresults = ["x"]\ncommand = "head -c {SIZE_BYTES} /dev/urandom > out/x"\n',
}


class Proxy:
    def __init__(self, server_port):
        self.server_port = server_port
        self.forwarded_bytes = 0
        self.outage_end = 0
        self.listener = socket.create_server(("127.0.0.1", find_free_port()))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            if time.monotonic() < self.outage_end:
                client.close()
                continue
            server = socket.create_connection(("127.0.0.1", self.server_port))
            for pair in ((client, server), (server, client)):
                threading.Thread(target=self.copy_stream, args=pair, daemon=True).start()

    def copy_stream(self, source, target):
        copied_bytes = 0
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                copied_bytes += len(data)
                if copied_bytes > CONNECTION_LIMIT_BYTES:
                    self.outage_end = time.monotonic() + OUTAGE_S
                    break
                self.forwarded_bytes += len(data)
                target.sendall(data)
                time.sleep(0.002)
        for connection in (source, target):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def show_bug():
    problems = []
    for name, job in JOBS.items():
        with Cluster(worker_count=0) as cluster:
            port = find_free_port()
            cluster.write_file("job.toml", job)
            (cluster.directory / "reads").write_bytes(os.urandom(SIZE_BYTES))
            proxy = Proxy(port)
            cluster.start_worker("worker", "--listen", f"127.0.0.1:{port}", "--advertise", proxy.address)
            cluster.wait_for_workers(1)
            try:
                cluster.run_command("run", "job.toml", "--results", "out", timeout_s=TIMEOUT_S)
            except subprocess.TimeoutExpired:
                problems.append(f"the {name} is unfinished after forwarded_bytes={proxy.forwarded_bytes}")
    return "; ".join(problems)


run_scenario(show_bug)
