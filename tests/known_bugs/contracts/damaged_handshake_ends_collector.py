"""One damaged byte in a TLS handshake ends `collect` for good, with the claim that its secret is wrong.

A proxy stands between the collector and the scheduler. It closes the collector's connection once, and flips one bit
of the random value in the next ClientHello. All later connections are intact. Expected: the collector connects again
and delivers the result, as it does if any later byte of a connection is damaged.

--control flips one bit of the first record after the handshake instead.
"""

import contextlib
import socket
import sys
import threading
import time

from cluster import Cluster

# The 1st record of a client is its ClientHello, the 2nd its Finished, and the 3rd its request.
DAMAGED_RECORD_INDEX = 2 if "--control" in sys.argv else 0


class Proxy:
    def __init__(self, target_port):
        self.target_port = target_port
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.sockets = []
        self.damages_next_connection = False
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", self.target_port))
            self.sockets += [client, server]
            record_index = DAMAGED_RECORD_INDEX if self.damages_next_connection else None
            self.damages_next_connection = False
            threading.Thread(target=self.forward_records, args=(client, server, record_index), daemon=True).start()
            threading.Thread(target=self.forward_records, args=(server, client, None), daemon=True).start()

    @staticmethod
    def forward_records(source, target, damaged_index):
        with contextlib.suppress(OSError):
            record_index = 0
            while len(header := source.recv(5, socket.MSG_WAITALL)) == 5:
                body = bytearray(source.recv(int.from_bytes(header[3:], "big"), socket.MSG_WAITALL))
                if record_index == damaged_index:
                    body[10] ^= 1
                target.sendall(header + body)
                record_index += 1
            target.shutdown(socket.SHUT_WR)

    def close_connections(self):
        for connection in list(self.sockets):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def main():
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.start_worker("worker", "--cpus", "1")
        cluster.wait_for_workers("worker")
        proxy = Proxy(cluster.port)
        cluster.run_command(
            "access",
            "create",
            "--scheduler",
            f"127.0.0.1:{proxy.port}",
            "--secret-from",
            "access",
            "--output",
            "proxy-access",
        )
        cluster.write_file(
            "job.toml", '[tasks.a]\noutputs = ["o"]\nresults = ["o"]\ncommand = "sleep 5; echo 1 > out/o"\n'
        )
        job_id = cluster.query_json("submit", "job.toml")["id"]
        collector = cluster.start_process(
            "collector", "collect", job_id, "--results", "results", "--access", "proxy-access"
        )
        time.sleep(2)
        proxy.damages_next_connection = True
        proxy.close_connections()
        exit_code = collector.wait(60)
        print(f"collect: exit_code={exit_code}:", " ".join(cluster.read_log("collector").splitlines()[-2:]))
        if exit_code != 0:
            print("BUG: one damaged handshake ended the collector, although its secret is right")
            return 1
        print("OK: the collector connected again and delivered the result")
        return 0


sys.exit(main())
