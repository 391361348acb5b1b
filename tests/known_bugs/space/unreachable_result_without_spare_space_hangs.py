"""C34: a result on a worker that the client cannot reach is never delivered if the other worker lacks free space.

That worker stores only the second copy of an input file, which a stall would evict. The control's proxy admits all.
Duration: 55 s
"""

import contextlib
import glob
import os
import socket
import threading

from cluster import IS_CONTROL, Cluster, exit_with_verdict, find_free_port, holds_within


def owns_port(pid, port):
    inodes = set()
    for path in ("/proc/net/tcp", "/proc/net/tcp6"):
        with contextlib.suppress(OSError), open(path) as table:
            inodes |= {f"socket:[{row[9]}]" for row in map(str.split, table) if row[1].endswith(f":{port:04X}")}
    for path in glob.glob(f"/proc/{pid}/fd/*"):
        with contextlib.suppress(OSError):
            if os.readlink(path) in inodes:
                return True
    return False


def forward_bytes(source, target):
    with contextlib.suppress(OSError), source, target:
        while data := source.recv(1 << 16):
            target.sendall(data)


def serve_proxy(listener, target_port, allowed_pid):
    while True:
        client, (_, port) = listener.accept()
        try:
            if not IS_CONTROL and not owns_port(allowed_pid, port):
                raise ConnectionRefusedError
            server = socket.create_connection(("127.0.0.1", target_port))
        except OSError:
            client.close()
            continue
        for ends in ((client, server), (server, client)):
            threading.Thread(target=forward_bytes, args=ends, daemon=True).start()


with Cluster(["--lease", "1s", "--missing-input-timeout", "1s"]) as cluster:
    cluster.start_scheduler()
    cluster.start_worker("reachable", "--cpus", "1", "--disk-limit", "70MiB")
    listener, data_port = socket.create_server(("127.0.0.1", find_free_port())), find_free_port()
    arguments = (listener, data_port, cluster.workers["reachable"].pid)
    threading.Thread(target=serve_proxy, args=arguments, daemon=True).start()
    options = f"--cpus 1 --disk-limit 200MiB --listen 127.0.0.1:{data_port}".split()
    options += ["--advertise", f"127.0.0.1:{listener.getsockname()[1]}"]
    cluster.start_process("hidden", "worker", "--directory", "hidden", "--name", "hidden", *options)
    cluster.wait_for_workers("reachable", "hidden")
    (cluster.directory / "input").write_bytes(bytes(40 << 20))
    job_file = cluster.write_file(
        "job.toml",
        """
[files]
input = "input"
[tasks.convert]
disk = "41MiB"
inputs = ["files/input"]
outputs = ["x"]
results = ["x"]
command = "cat in/files/input > out/x"
""",
    )
    client = cluster.start_process("run", "run", job_file, "--results", "results")
    has_ended = holds_within(lambda: client.poll() is not None, 50)
    print(cluster.read_log("run")[-600:], cluster.run_command("objects", 1).stdout, cluster.format_events(1), sep="\n")
    exit_code = client.poll()
exit_with_verdict(exit_code != 0, f"has_ended={has_ended} and exit_code={exit_code} after 50 s", "the job finished")
