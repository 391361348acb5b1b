"""A link to a file of /sys in a directory output counts as a fault of the worker, and suspends every worker.

The task has retries = 0. A second job with a trivial task is submitted 10 s later. With --control, the link's target
is a regular file.
"""

import time

from harness import IS_CONTROL, Cluster, run_scenario

OBSERVATION_S = 40
JOB = """
[tasks.record]
outputs = ["provenance"]
results = "*"
retries = 0
command = 'mkdir out/provenance; ln -s "%s" out/provenance/cpus'
"""


def check_workers():
    with Cluster(worker_count=2) as cluster:
        target = cluster.write_file("online", "0-3\n") if IS_CONTROL else "/sys/devices/system/cpu/online"
        cluster.write_file("job.toml", JOB % target)
        run = cluster.start_process("run", "run", "job.toml", "--results", "out")
        suspended_names = set()
        other_run = other_duration_s = None
        start = time.monotonic()
        while run.poll() is None and time.monotonic() < start + OBSERVATION_S:
            suspended_names |= {
                worker["name"] for worker in cluster.query_json("workers") if worker["state"] == "suspended"
            }
            if other_run is None and time.monotonic() > start + 10:
                other_run = cluster.start_process("other", "run", "--array", "1-1", "--", "true")
            if other_run is not None and other_duration_s is None and other_run.poll() is not None:
                other_duration_s = round(time.monotonic() - start - 10, 1)
            time.sleep(0.2)
        status = cluster.query_json("status", 1)
        cluster.run_command("events", 1)
        if suspended_names or status["attempt_count"] > 1:
            return (
                f"job 1 is {status['state']} after {status['attempt_count']} attempts; {sorted(suspended_names)} were "
                f"suspended; the other job took {other_duration_s} s"
            )


run_scenario(check_workers)
