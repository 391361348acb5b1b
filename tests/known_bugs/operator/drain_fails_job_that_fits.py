"""`worker drain` of one of two equal workers fails a job that fits in half of one worker's disk.

Each family needs 60 MB at its peak, with exact `disk` hints, and each worker has 128 MiB. While one slow task runs, the
scheduler fills both disks with later alignments. After the drain starts, the other worker has no space for the
drained worker's files, and half a lease later the job fails for space and all of its outputs are deleted.
A drain must lose no work, and such a job must not fail for space.

--control: no worker is drained.
"""

import time

from harness import IS_CONTROL, Cluster, report_verdict, run_script, wait_until

JOB = """
[axes]
family = 6
lane = 5

[tasks.index]
outputs = ["index"]
disk = "1KB"
command = "until [ -e ROOT/release ]; do sleep 0.1; done; echo > out/index"

[tasks.align]
for = ["family", "lane"]
outputs = ["reads"]
disk = "10MB"
command = "head -c 10000000 /dev/urandom > out/reads"

[tasks.merge]
for = ["family"]
inputs = ["align/reads", "index/index"]
outputs = ["merged"]
results = ["merged"]
disk = "10MB"
command = "cat in/align/0/reads > out/merged"
"""


def main():
    with Cluster() as cluster:
        cluster.start_scheduler()
        for name in ("w0", "w1"):
            cluster.start_worker(name, disk_limit="128MiB", cpus=2)
        job_id = cluster.submit_job(JOB.replace("ROOT", str(cluster.root)))
        wait_until(lambda: cluster.get_status(job_id)["task_counts"]["finished"] >= 20, 60, "20 alignments")
        time.sleep(2)
        workers = sorted(cluster.query_json("workers"), key=lambda worker: worker["bytes_stored"])
        print("bytes_stored:", {worker["name"]: worker["bytes_stored"] for worker in workers})
        if not IS_CONTROL:
            cluster.run_command("worker", "drain", workers[0]["name"], check=True)
        cluster.write_file("release", "")
        result = cluster.run_command("collect", job_id, "--results", "results", timeout_seconds=90)
        print(result.stderr, end="")
    return report_verdict(result.returncode != 0, f"collect exited with {result.returncode}")


run_script(main)
