"""A scheduler restart shortens a silent client's 60 s to 20 s.

Promise: An attached client uploads a lost input file again, and a silent client gets 60 s to return.
The client is silent for 40 s (SIGSTOP). Meanwhile the only worker is replaced by one with an empty directory, and the
scheduler restarts. --control leaves out the restart.
"""

import signal
import time

from cluster import IS_CONTROL, Cluster, exit_with_verdict, wait_until

SILENCE_SECONDS = 40

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("w0", "--cpus", 1, "--disk-limit", "1GB")
    cluster.wait_for_workers("w0")
    cluster.write_file("reference", "ACGT\n")
    job_path = cluster.write_file(
        "job.toml",
        f"""
[files]
reference = "reference"

[tasks.analyze]
inputs = ["files/reference"]
outputs = ["n"]
results = ["n"]
command = "{cluster.make_barrier_command("barrier")}; wc -c < in/files/reference > out/n"
""",
    )
    client = cluster.start_process("run", "run", job_path, "--results", "results")
    cluster.wait_for_task_state(1, "analyze", "running")
    time.sleep(2)
    client.send_signal(signal.SIGSTOP)
    stopped_at = time.monotonic()
    cluster.kill_worker("w0")
    cluster.start_worker("w1", "--cpus", 1, "--disk-limit", "1GB")
    wait_until(lambda: cluster.get_worker_states() == {"w0": "lost", "w1": "active"}, 30, "the replacement of w0")
    if not IS_CONTROL:
        cluster.kill_scheduler()
        cluster.start_scheduler()
    cluster.write_file("barrier", "")
    while time.monotonic() < stopped_at + SILENCE_SECONDS and cluster.get_job_state(1) != "failed":
        time.sleep(0.5)
    silence_seconds = time.monotonic() - stopped_at
    client.send_signal(signal.SIGCONT)
    status = cluster.wait_for_job_end(1)
    print(f"silence_seconds={silence_seconds:.0f} state={status['state']} errors={status['errors']}")

exit_with_verdict(
    status["state"] != "finished",
    f"the job failed after {silence_seconds:.0f} s of silence, expected 60 s",
    "the client uploaded the file again",
)
