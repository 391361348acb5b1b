"""Connections without the secret that stay idle and reconnect keep a collector from a worker's data port.

The worker's `ulimit -n` of 512 allows 128 handshakes of at least 500 ms each, so a peer waits in the backlog for
longer than its timeout. With --control, there are fewer connections than that.

Duration: 30 s
"""

import contextlib
import resource
import selectors
import socket
import time

from scenario import IS_CONTROL, make_task, run_scenario

CONNECTION_COUNT = 100 if IS_CONTROL else 3900


def show_bug(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    cluster.start_scheduler()
    cluster.launchers["holder"] = ["prlimit", "--nofile=512"]
    address = cluster.reserve_address()
    cluster.start_worker(name="holder", listen_address=address)
    job_id = cluster.submit([make_task("write", "head -c 1M /dev/urandom > out/x")])
    cluster.wait_for_task(job_id, "write", "finished")
    selector = selectors.DefaultSelector()

    def open_connection():
        connection = socket.socket()
        connection.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            connection.connect(("127.0.0.1", int(address.rpartition(":")[2])))
        selector.register(connection, selectors.EVENT_READ)

    for _ in range(CONNECTION_COUNT):
        open_connection()
    result = cluster.directory / "results/write/x"
    cluster.spawn("collect", "collect", job_id, "--results", cluster.directory / "results")
    deadline = time.monotonic() + 25
    while not result.exists() and time.monotonic() < deadline:
        for key, _ in selector.select(0.05):
            selector.unregister(key.fileobj)
            key.fileobj.close()
            open_connection()
    print(cluster.read_log("collect"))
    if not result.exists():
        return f"a result of 1 MiB is not delivered within 25 s beside connection_count={CONNECTION_COUNT}"


run_scenario(show_bug)
