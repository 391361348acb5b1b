"""After an empty worker has been stopped with SIGTERM, a later job on the remaining worker waits for 10 minutes.

The output of a rerun = "never" task waits for a second copy on the stopped worker, although it is only a result and its
collector is attached. Release 0.4.0 finishes at once. With --control, the second worker never runs.
"""

import subprocess

from harness import IS_CONTROL, Cluster, SetupError, run_scenario

TIMEOUT_S = 15
JOB = """
[tasks.register]
rerun = "never"
outputs = ["receipt"]
results = ["receipt"]
command = 'echo receipt > out/receipt'
"""


def check_job():
    with Cluster(worker_count=1 if IS_CONTROL else 2) as cluster:
        if not IS_CONTROL:
            cluster.workers["worker-1"].terminate()
            cluster.workers["worker-1"].wait(30)
        cluster.write_file("job.toml", JOB)
        client = cluster.start_process("client", "run", "job.toml", "--results", "out")
        try:
            if client.wait(TIMEOUT_S) != 0:
                raise SetupError(f"run exited with {client.returncode}")
        except subprocess.TimeoutExpired:
            if "second copy" not in cluster.run_command("explain", 1, "register").stdout:
                raise
            return f"after timeout_s={TIMEOUT_S}, the result still waits for a second copy on the stopped worker"


run_scenario(check_job)
