"""`submit` prints the job id and exits with 0 although no worker has the job's [files].

Case 1: the job fails during the upload, because the file fits on no worker. Case 2: the first `submit` is killed
before its upload, and `submit --resume` attaches to the job. With --control, the file fits and nothing is killed.
"""

import os
import subprocess

from harness import IS_CONTROL, Cluster, run_scenario, wait_until

JOB = """
files.reference = "reference.fa"

[tasks.align]
inputs = ["files/reference"]
outputs = ["bam"]
results = ["bam"]
command = 'wc -c < in/files/reference > out/bam'
"""


def check_failed_upload():
    with Cluster(worker_count=4, worker_options=["--disk-limit", "20M"]) as cluster:
        cluster.write_file("job.toml", JOB)
        (cluster.directory / "reference.fa").write_bytes(os.urandom(1_000_000 if IS_CONTROL else 30_000_000))
        result = cluster.run_command("submit", "job.toml")
        status = cluster.query_json("status", 1)
        if result.returncode == 0 and status["bytes_transferred"] == 0:
            return f"submit exited with 0 for a job that had {status['state']} with bytes_transferred=0"


def check_attached_submit():
    with Cluster(worker_count=0) as cluster:
        cluster.write_file("job.toml", JOB)
        cluster.write_file("reference.fa", "ACGT\n")
        arguments = ("submit", "job.toml", "--results", "out", "--resume")
        if not IS_CONTROL:
            first_submit = cluster.start_process("submit", *arguments)
            wait_until(lambda: cluster.get_job_state(1) == "running", "job 1 exists")
            first_submit.kill()
            first_submit.wait()
        try:
            result = cluster.run_command(*arguments, timeout_s=10)
        except subprocess.TimeoutExpired:
            print("submit waits for a worker")
            return None
        if result.returncode == 0:
            return "submit --resume exited with 0 on a cluster without any worker"


run_scenario(lambda: "; ".join(filter(None, [check_failed_upload(), check_attached_submit()])))
