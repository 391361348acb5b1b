"""A rerun="never" output counts as saved with one copy while the other worker is suspended.

A proxy swaps two bytes in each download from worker a, so the scheduler suspends the healthy worker b. The output is
then read with one copy. Worker a is lost, and the job fails. With --control, the proxy changes nothing.
"""

import contextlib
import shutil
import socket
import threading

from local_cluster import IS_CONTROL, MB, Cluster, find_free_port, run_scenario, wait_for_file_command, wait_until


def forward_bytes(source, target, is_corrupting):
    with contextlib.suppress(OSError), source, target:
        while data := source.recv(1 << 16):
            target.sendall(data.replace(b"payload", b"paylaod", 1) if is_corrupting.is_set() else data)


def serve_proxy(listener, target_port, is_corrupting):
    while True:
        client = listener.accept()[0]
        with contextlib.suppress(OSError):
            server = socket.create_connection(("127.0.0.1", target_port))
            for ends in ((client, server), (server, client)):
                threading.Thread(target=forward_bytes, args=(*ends, is_corrupting), daemon=True).start()


def run_test():
    listener, data_port, is_corrupting = socket.create_server(("127.0.0.1", 0)), find_free_port(), threading.Event()
    if not IS_CONTROL:
        is_corrupting.set()
    threading.Thread(target=serve_proxy, args=(listener, data_port, is_corrupting), daemon=True).start()
    with Cluster("--lease", "4s", "--missing-input-timeout", "3s") as cluster:
        cluster.start_worker(
            "a",
            "--cpus",
            2,
            "--plaintext-data",
            "--resource",
            "instrument=1",
            "--listen",
            f"127.0.0.1:{data_port}",
            "--advertise",
            f"127.0.0.1:{listener.getsockname()[1]}",
        )
        cluster.start_worker("b", "--cpus", 2, "--plaintext-data")
        job_file = cluster.write_job(
            "job",
            {},
            {
                "name": "acquire",
                "rerun": "never",
                "resources": {"instrument": 1},
                "outputs": ["o"],
                "command": f"head -c {MB} <(yes payload) > out/o",
            },
            {"name": "report", "inputs": ["acquire/o"], "command": wait_for_file_command("go")},
        )
        job_id = cluster.call("submit", job_file)["id"]
        wait_until(lambda: cluster.get_task_state(job_id, "report") == "running", "report starts")
        print(
            "report runs; complete copies of acquire/o:",
            len(cluster.list_replica_paths("?", MB)),
            {row["name"]: row["state"] for row in cluster.call("workers")},
        )
        cluster.kill_node("a")
        shutil.rmtree(cluster.get_path("a"))
        cluster.write_file("go")
        status = cluster.call("wait", job_id)
        cluster.print_events(job_id)
        if status["state"] != "finished":
            return f"one lost worker failed the job: {status['errors']}"


run_scenario(run_test)
