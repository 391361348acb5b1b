"""Runs a client that reaches the scheduler and no worker, like a laptop behind a firewall. Needs CAP_SYS_ADMIN."""

import contextlib
import ctypes
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

CLONE_NEWNET = 0x40000000


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def forward_connections(listener, port):
    while True:
        client = listener.accept()[0]
        server = socket.create_connection(("127.0.0.1", port))
        for pair in ((client, server), (server, client)):
            threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


def start_isolated_client(cluster, log_name, *arguments):
    """Starts the client in a network namespace in which only the scheduler's port is forwarded."""

    def start_in_namespace():
        assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "a network namespace needs CAP_SYS_ADMIN"
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return socket.create_server(("127.0.0.1", cluster.port)), cluster.start_process(log_name, *arguments)

    with ThreadPoolExecutor(1) as executor:
        listener, process = executor.submit(start_in_namespace).result()
    threading.Thread(target=forward_connections, args=(listener, cluster.port), daemon=True).start()
    return process
