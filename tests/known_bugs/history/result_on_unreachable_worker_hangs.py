"""A result on the one worker that the client cannot reach is neither copied nor recomputed, so the job never ends.

A proxy in front of worker a accepts only worker b. Worker a crashes just after it has made the result, and restarts on
its directory 5 s later. The timer for the second copy fires meanwhile and is dropped. With --control, a does not crash.

Duration: 100 s
"""

import contextlib
import glob
import os
import socket
import threading
import time

from local_cluster import IS_CONTROL, Cluster, find_free_port, run_scenario, wait_until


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
            if not owns_port(allowed_pid, port):
                raise ConnectionRefusedError
            server = socket.create_connection(("127.0.0.1", target_port))
        except OSError:
            client.close()
            continue
        for ends in ((client, server), (server, client)):
            threading.Thread(target=forward_bytes, args=ends, daemon=True).start()


def run_test():
    listener, data_port = socket.create_server(("127.0.0.1", 0)), find_free_port()
    with Cluster() as cluster:
        cluster.start_worker("b")
        threading.Thread(target=serve_proxy, args=(listener, data_port, cluster.nodes["b"].pid), daemon=True).start()
        cluster.start_worker(
            "a",
            "--cpus",
            2,
            "--resource",
            "gpu=1",
            "--listen",
            f"127.0.0.1:{data_port}",
            "--advertise",
            f"127.0.0.1:{listener.getsockname()[1]}",
        )
        job_file = cluster.write_job(
            "job",
            {},
            {
                "name": "call",
                "outputs": ["o"],
                "results": ["o"],
                "resources": {"gpu": 1},
                "command": "head -c 500000 <(yes) > out/o",
            },
        )
        job_id = cluster.call("submit", job_file, "--results", "out")["id"]
        wait_until(lambda: cluster.get_task_state(job_id, "call") == "finished", "call finishes")
        if not IS_CONTROL:
            cluster.kill_node("a", with_descendants=False)
            time.sleep(5)
            cluster.start_worker("a")
        deadline = time.monotonic() + 90
        while (status := cluster.call("status", job_id))["state"] != "finished" and time.monotonic() < deadline:
            time.sleep(0.5)
        holders = cluster.get_holders(job_id, "call/o")
        print(f"state={status['state']} notes={status['notes']} holders={holders}")
        cluster.call("cancel", job_id)
        time.sleep(1)  # The detached collector exits.
        if status["state"] != "finished":
            return f"after 90 s the job is {status['state']}, and its result is only on {holders}"


run_scenario(run_test)
