"""If a worker has no free descriptor when a command exits, an undeclared chunk is dropped and the task succeeds.

Every task writes three chunks and declares two, so every task must fail. prlimit(2) lowers and restores the worker's
soft RLIMIT_NOFILE in turn, as descriptors come and go on a worker at its limit. With --control, the limit stays.
"""

import resource
import time

from harness import IS_CONTROL, Cluster, run_scenario

TASK_COUNT = 300
TIMEOUT_S = 100
JOB = f"""
axes.sample = {TASK_COUNT}
axes.chunk = 2
[tasks.split]
for = ["sample"]
outputs = ["{{chunk}}.fq"]
results = "*"
command = 'for chunk in 0 1 2; do echo reads > out/$chunk.fq; done'
"""


def check_chunks():
    with Cluster(worker_count=1, worker_options=["--cpus", "8"]) as cluster:
        cluster.write_file("job.toml", JOB)
        run = cluster.start_process("run", "run", "job.toml", "--results", "out")
        worker_id = cluster.workers["worker-0"].pid
        limits = resource.prlimit(worker_id, resource.RLIMIT_NOFILE)
        deadline = time.monotonic() + TIMEOUT_S
        results = []
        while run.poll() is None and time.monotonic() < deadline and not results:
            for _ in range(200):
                resource.prlimit(worker_id, resource.RLIMIT_NOFILE, limits if IS_CONTROL else (3, limits[1]))
                end = time.perf_counter() + 20e-6
                while time.perf_counter() < end:
                    pass
                resource.prlimit(worker_id, resource.RLIMIT_NOFILE, limits)
                time.sleep(0.0005)
            results = list(cluster.directory.glob("out/split/*/0.fq"))
        print(cluster.query_json("status", 1)["task_counts"])
        if results:
            return f"task split/{results[0].parent.name} succeeded, and its chunk 2.fq was dropped"


run_scenario(check_chunks)
