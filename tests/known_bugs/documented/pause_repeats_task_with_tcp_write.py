"""A scheduler outage restarts a task that is blocked writing to a TCP socket, although it handles short writes.

Release 0.4.0 lets it continue. With --control, the socket is nonblocking.
"""

import signal
import socket
import sys
import threading
import time

from scenario import IS_CONTROL, make_task, run_scenario

PROGRAM = """import socket, sys
connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
connection.settimeout(600 if sys.argv[2] == "True" else None)
connection.sendall(bytes(100_000_000))
"""


def discard_data(connection):
    with connection:
        while connection.recv(1 << 20):
            pass


def serve_connections(listener, first_connection):
    discard_data(first_connection)
    discard_data(listener.accept()[0])


def show_bug(cluster):
    cluster.start_scheduler("--lease", "3s")
    cluster.start_worker()
    listener = socket.create_server(("127.0.0.1", 0))
    (cluster.directory / "send.py").write_text(PROGRAM)
    command = f"{sys.executable} {cluster.directory}/send.py {listener.getsockname()[1]} {IS_CONTROL}; echo a > out/x"
    job_id = cluster.submit([make_task("send", command)])
    connection = listener.accept()[0]
    cluster.scheduler.send_signal(signal.SIGSTOP)
    time.sleep(5)
    cluster.scheduler.send_signal(signal.SIGCONT)
    threading.Thread(target=serve_connections, args=(listener, connection), daemon=True).start()
    cluster.run("collect", job_id, "--results", cluster.directory / "results")
    if (attempt_count := cluster.get_status(job_id)["attempt_count"]) != 1:
        return f"the task took {attempt_count} attempts"


run_scenario(show_bug)
