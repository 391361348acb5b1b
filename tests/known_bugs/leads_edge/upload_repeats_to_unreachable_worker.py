"""An upload goes to an unreachable worker for ever if the reachable one must first evict held files.

worker-0 has 100 MB, of which a held job occupies 70 MB. The client cannot reach the data port of worker-1. A second
job uploads 30 MB. With --control, worker-1 is absent, and the held files are evicted.

Duration: 90 s
"""

import os

from harness import IS_CONTROL, Cluster, becomes_true, find_free_port, require_exit_code, run_scenario

TIMEOUT_S = 90
HELD_JOB = """
hold_on_failure = "1h"
[tasks.align]
outputs = ["bam"]
disk = "71MB"
command = 'head -c 70000000 /dev/urandom > out/bam'
[tasks.call]
inputs = ["align/bam"]
retries = 0
command = 'false'
"""
UPLOADING_JOB = """
files.reads = "reads"
[tasks.count]
inputs = ["files/reads"]
command = 'wc -c in/files/reads'
"""


def check_upload():
    with Cluster(worker_count=1, worker_options=["--disk-limit", "100MB"]) as cluster:
        cluster.write_file("held.toml", HELD_JOB)
        require_exit_code(cluster.run_command("run", "held.toml", "--results", "held"), 1)
        if not IS_CONTROL:
            cluster.start_worker("worker-1", "--advertise", f"127.0.0.1:{find_free_port()}")
            cluster.wait_for_workers(2)
        (cluster.directory / "reads").write_bytes(os.urandom(30_000_000))
        cluster.write_file("job.toml", UPLOADING_JOB)
        run = cluster.start_process("run", "run", "job.toml", "--results", "out")
        has_ended = becomes_true(lambda: run.poll() is not None, TIMEOUT_S)
        print(cluster.read_file("run.log")[-700:])
        cluster.run_command("workers")
        if not has_ended:
            cluster.run_command("cancel", 1)
            has_ended = becomes_true(lambda: run.poll() == 0, 20)
            return (
                f"the upload is unfinished after {TIMEOUT_S} s; finished after the held job was cancelled: {has_ended}"
            )


run_scenario(check_upload)
