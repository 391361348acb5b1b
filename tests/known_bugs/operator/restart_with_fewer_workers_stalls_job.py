"""After `cluster stop` and `cluster start --workers 1`, a job waits 10 minutes for a worker that nothing will start.

It also waits if the directory of the omitted worker has been removed.

--control: the cluster has one worker from the start.

Duration: 30 s
"""

import subprocess

from harness import IS_CONTROL, report_verdict, run_script
from local_cluster import open_local_cluster, start_local_cluster

JOB = """
[tasks.produce]
rerun = "never"
outputs = ["x"]
command = "echo x > out/x"
[tasks.consume]
inputs = ["produce/x"]
outputs = ["x"]
results = ["x"]
command = "cat in/produce/x > out/x"
"""


def main():
    with open_local_cluster() as cluster:
        start_local_cluster(cluster, 1 if IS_CONTROL else 2)
        cluster.run_command("cluster", "stop", check=True)
        start_local_cluster(cluster, 1)
        job_path = cluster.write_file("job.toml", JOB)
        try:
            cluster.run_command("run", job_path, "--results", "results", timeout_seconds=25, check=True)
        except subprocess.TimeoutExpired as error:
            return report_verdict(True, f"`run` still waits after 25 s: {error.stderr}")
    return report_verdict(False, "the job has finished")


run_script(main)
