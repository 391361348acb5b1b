"""With the usual `ulimit -n 1024`, a client fails on a cluster of a few hundred workers.

Each of the client's 8 upload threads and 4 download threads keeps an idle connection to up to 512 workers, and the
client does not raise its soft RLIMIT_NOFILE. By default, `run` uploads 4,000 small [files] to 160 workers. With
--collect, it only collects 8,000 results from 400 workers. With --control, the client's soft limit is 8,192.
"""

import resource
import sys

from harness import IS_CONTROL, Cluster, run_scenario, wait_until

IS_COLLECT = "--collect" in sys.argv
WORKER_COUNT = 400 if IS_COLLECT else 160
SAMPLE_COUNT = 8000 if IS_COLLECT else 4000
SOFT_LIMIT = 8192 if IS_CONTROL else 1024
UPLOAD_JOB = f"""
axes.sample = {SAMPLE_COUNT}
files.reads = "reads/{{sample}}"

[tasks.align]
for = ["sample"]
inputs = ["files/reads"]
outputs = ["bam"]
results = ["bam"]
command = ["cp", "in/files/reads", "out/bam"]
"""
COLLECT_JOB = f"""
axes.sample = {SAMPLE_COUNT}

[tasks.align]
for = ["sample"]
outputs = ["bam"]
results = ["bam"]
command = 'sleep 1; echo $sample > out/bam'
"""


def limit_descriptors():
    resource.setrlimit(resource.RLIMIT_NOFILE, (SOFT_LIMIT, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))


def check_run():
    with Cluster(worker_count=0, worker_options=["--cpus", "1", "--disk-limit", "20M"]) as cluster:
        for index in range(WORKER_COUNT):
            cluster.start_worker(f"worker-{index}")
        for sample in range(0 if IS_COLLECT else SAMPLE_COUNT):
            cluster.write_file(f"reads/{sample}", f"{sample}\n")
        cluster.write_file("job.toml", COLLECT_JOB if IS_COLLECT else UPLOAD_JOB)
        wait_until(
            lambda: sum(worker["state"] == "active" for worker in cluster.query_json("workers") or []) == WORKER_COUNT,
            f"{WORKER_COUNT} workers are active",
            timeout_s=60,
        )
        result = cluster.run_command("run", "job.toml", "--results", "out", preexec_fn=limit_descriptors, timeout_s=110)
        if result.returncode != 0:
            status = cluster.query_json("status", 1)
            errors = [line for line in result.stderr.splitlines() if "Too many open files" in line]
            return (
                f"run exited with {result.returncode} on {WORKER_COUNT} healthy workers, and the job is "
                f"{status['state']} with {status['delivered_result_count']} of {SAMPLE_COUNT} results: {errors[-1:]}"
            )


run_scenario(check_run)
