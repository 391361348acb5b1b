"""Tasks with large input lists make the scheduler close the worker's connection for ever.

Promise: Tasks within the documented limit of 64 MiB for their paths must run.
One worker with 4 CPUs reaches the scheduler through a proxy that passes 25 MB/s (200 Mbit/s). Four tasks each gather
20,000 outputs with long names, so that each assignment has about 40 MB.
With --control, the array has max_concurrent = 1.

Duration: 140 s
"""

import contextlib
import json
import socket
import subprocess
import sys
import threading
import time

from cluster import Cluster

is_control = "--control" in sys.argv
BYTES_PER_SECOND = 25e6


def copy_stream(source, destination):
    try:
        while data := source.recv(1 << 20):
            destination.sendall(data)
            time.sleep(len(data) / BYTES_PER_SECOND)
    except OSError:
        pass
    for connection in (source, destination):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def run_proxy(listener, port):
    while True:
        client, _ = listener.accept()
        try:
            server = socket.create_connection(("127.0.0.1", port))
        except OSError:
            client.close()
            continue
        for pair in [(client, server), (server, client)]:
            threading.Thread(target=copy_stream, args=pair, daemon=True).start()


def format_axis(value_count):
    return json.dumps([str(index).ljust(240, "x") for index in range(value_count)])


with Cluster() as cluster:
    cluster.start_scheduler()
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=run_proxy, args=(listener, cluster.port), daemon=True).start()
    cluster.run_command(
        "access",
        "create",
        "--scheduler",
        f"127.0.0.1:{listener.getsockname()[1]}",
        "--secret-from",
        "access",
        "--output",
        "proxy_access",
    )
    cluster.start_worker("w0", "--cpus", 4, "--disk-limit", "2GB", "--access", "proxy_access")
    cluster.wait_for_workers("w0")
    job_path = cluster.write_file(
        "job.toml",
        f"""
[axes]
a = {format_axis(1)}
b = {format_axis(1)}
c = {format_axis(20)}
d = {format_axis(1000)}
region = 4

[tasks.make]
outputs = ["{{a}}/{{b}}/{{c}}/{{d}}"]
command = '''
cut -f 1 "$HANDOFF_OUTPUTS" | sed 's,/[^/]*$,,' | uniq | xargs mkdir -p
cut -f 1 "$HANDOFF_OUTPUTS" | xargs touch
'''

[tasks.gather]
for = ["region"]
inputs = ["make/*"]
{"max_concurrent = 1" if is_control else ""}
command = "true"
""",
    )
    client = cluster.start_process("client", "run", job_path)
    try:
        exit_code = client.wait(140)
    except subprocess.TimeoutExpired:
        exit_code = None
    close_count = cluster.read_log("scheduler").count("exceeds the limit")
    print(cluster.get_task_states(1))

if exit_code != 0:
    print(f"BUG: exit_code={exit_code} after 140 s; the scheduler closed the worker's connection {close_count} times")
    sys.exit(1)
print(f"OK: the job finished (close_count={close_count})")
