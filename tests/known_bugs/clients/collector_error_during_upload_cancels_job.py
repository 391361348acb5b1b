"""If `run` cannot write a result while [files] are being uploaded, it cancels the job and its results are deleted.

The worker's data port is behind a slow proxy, so the upload takes some seconds. Meanwhile the task `measure`, which has
rerun = "never", finishes. Its result cannot be written, because a file is in the way; a full disk has the same effect.
The user removes the obstacle and runs `collect`. With --control, the upload has ended before `measure` does.
"""

import os
import socket
import threading
import time

from harness import IS_CONTROL, Cluster, find_free_port, run_scenario, wait_until

BYTES_PER_SECOND = 1_000_000
JOB = """
files.reference = "reference.fa"

[tasks.measure]
outputs = ["value"]
results = ["value"]
rerun = "never"
command = 'until [ -e DIRECTORY/continue ]; do sleep 0.1; done; date +%N > out/value'

[tasks.align]
inputs = ["files/reference"]
outputs = ["bam"]
results = ["bam"]
command = 'wc -c < in/files/reference > out/bam'
"""


def copy_bytes(source, target):
    try:
        while data := source.recv(65536):
            target.sendall(data)
            time.sleep(len(data) / BYTES_PER_SECOND)
        target.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def forward_connections(listener, target_port):
    while True:
        connection = listener.accept()[0]
        target = socket.create_connection(("127.0.0.1", target_port))
        for ends in ((connection, target), (target, connection)):
            threading.Thread(target=copy_bytes, args=ends, daemon=True).start()


def check_collection():
    with Cluster(worker_count=0) as cluster:
        data_port = find_free_port()
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=forward_connections, args=(listener, data_port), daemon=True).start()
        cluster.start_worker(
            "worker", "--listen", f"127.0.0.1:{data_port}", "--advertise", f"127.0.0.1:{listener.getsockname()[1]}"
        )
        cluster.wait_for_workers(1)
        (cluster.directory / "reference.fa").write_bytes(os.urandom(10 * BYTES_PER_SECOND))
        cluster.write_file("job.toml", JOB.replace("DIRECTORY", str(cluster.directory)))
        client = cluster.start_process("client", "run", "job.toml", "--results", "out")
        wait_until(lambda: cluster.get_job_state(1) == "running", "job 1 exists")
        if IS_CONTROL:
            wait_until(lambda: "submitted job 1" in cluster.read_file("client.log"), "the upload has ended", 60)
        obstacle = cluster.write_file("out/measure", "")
        cluster.write_file("continue", "")
        print(f"run exited with {client.wait(90)}:", *cluster.read_file("client.log").splitlines()[-3:], sep="\n    ")
        obstacle.unlink()
        result = cluster.run_command("collect", 1, "--results", "out")
        if not (cluster.directory / "out/measure/value").exists():
            status = cluster.query_json("status", 1)
            return (
                f"collect exited with {result.returncode}: job 1 is {status['state']}, and its "
                f"{status['uncollected_result_count']} uncollected results were deleted"
            )


run_scenario(check_collection)
