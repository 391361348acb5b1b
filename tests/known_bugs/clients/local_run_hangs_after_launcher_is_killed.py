"""`run --local` never exits after its launcher process is killed, although its scheduler and workers are gone.

The launcher is a fork of `run` with the same command line, so it is what a user or the OOM killer may hit instead of
`run`. With --control, the scheduler is killed instead.

Duration: 60 s
"""

import os
import signal
import subprocess
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_scenario, wait_until

TIMEOUT_S = 60
JOB = """
[tasks.align]
outputs = ["bam"]
results = ["bam"]
command = 'touch DIRECTORY/started; sleep 20; touch out/bam'
"""


def list_children(process_id):
    paths = Path(f"/proc/{process_id}/task").glob("*/children")
    return [int(word) for path in paths for word in path.read_text().split()]


def is_running(process_id):
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def check_exit():
    with Cluster(worker_count=0) as cluster:
        cluster.write_file("job.toml", JOB.replace("DIRECTORY", str(cluster.directory)))
        client = cluster.start_process("client", "run", "job.toml", "--results", "out", "--local", 1)
        wait_until((cluster.directory / "started").exists, "the task has started")
        [launcher_id] = list_children(client.pid)
        [scheduler_id] = [
            child
            for child in list_children(launcher_id)
            if b"\0scheduler\0" in Path(f"/proc/{child}/cmdline").read_bytes()
        ]
        os.kill(scheduler_id if IS_CONTROL else launcher_id, signal.SIGKILL)
        wait_until(lambda: not is_running(scheduler_id), "the temporary scheduler has exited")
        try:
            print(f"run exited with {client.wait(TIMEOUT_S)}")
        except subprocess.TimeoutExpired:
            print(cluster.read_file("client.log"), end="")
            client.terminate()
            client.wait()
            leaked_names = os.listdir(cluster.directory / "tmp")
            return (
                f"run is still waiting {TIMEOUT_S} s after its scheduler "
                f"exited; after SIGTERM, TMPDIR has {leaked_names}"
            )


run_scenario(check_exit)
