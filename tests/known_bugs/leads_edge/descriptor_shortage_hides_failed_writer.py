"""While a worker has no free descriptor, a running background writer counts as exited, and its crash is ignored.

The worker has a hard limit of 64 descriptors. `logs --follow` commands and connections to its data port use up the free
ones for 0.4 s around the command's exit. The writer crashes afterwards, with the output still open. With --control,
the limit is 1024.
"""

import os
import resource
import socket
import time

from harness import IS_CONTROL, Cluster, find_free_port, run_scenario, wait_until

DESCRIPTOR_LIMIT = 1024 if IS_CONTROL else 64
FOLLOWER_COUNT = 20
JOB = """
[tasks.compress]
outputs = ["data"]
results = ["data"]
retries = 0
command = '''
wait_for_file() { until [ -e "%s/$1" ]; do sleep 0.01; done; }
(echo first; touch "%s/started"; wait_for_file crash; kill -SEGV $BASHPID; echo second) > out/data &
wait_for_file exit
'''
"""


def check_writer():
    with Cluster(worker_count=0) as cluster:
        port = find_free_port()
        worker = cluster.start_worker(
            "worker-0",
            "--cpus",
            1,
            "--listen",
            f"127.0.0.1:{port}",
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT)),
        )
        cluster.write_file("job.toml", JOB % (cluster.directory, cluster.directory))
        run = cluster.start_process("run", "run", "job.toml", "--results", "out")
        wait_until((cluster.directory / "started").exists, "the writer has started")
        followers = []
        while len(followers) < FOLLOWER_COUNT and len(os.listdir(f"/proc/{worker.pid}/fd")) < DESCRIPTOR_LIMIT - 8:
            followers.append(cluster.start_process("logs", "logs", 1, "compress", "--follow"))
            time.sleep(0.2)
        connections = [socket.create_connection(("127.0.0.1", port)) for _ in range(12)]
        time.sleep(0.05)
        print(
            f"the worker has {len(os.listdir(f'/proc/{worker.pid}/fd'))} descriptors, with {len(followers)} followers"
        )
        cluster.write_file("exit", "")
        time.sleep(0.4)
        for connection in connections:
            connection.close()
        for follower in followers:
            follower.kill()
        time.sleep(0.2)
        cluster.write_file("crash", "")
        run.wait(60)
        print(cluster.read_file("run.log")[-600:])
        if run.returncode == 0:
            return f"the writer crashed, but run exited with 0 and delivered {cluster.read_file('out/compress/data')!r}"


run_scenario(check_writer)
