"""A crash of the worker with the largest disk fails a job, if a worker that cannot run the task has that size too.

In the control that worker's disk is 1 MiB smaller, and the job waits for the crashed one.
"""

import time

from cluster import IS_CONTROL, Cluster, exit_with_verdict, holds_within

LARGE_OPTIONS = ["--cpus", "2", "--disk-limit", "400MiB"]
with Cluster(["--lease", "2s"]) as cluster:
    cluster.start_scheduler()
    cluster.start_worker("large", *LARGE_OPTIONS)
    cluster.start_worker("small", "--cpus", "2", "--disk-limit", "40MiB")
    cluster.start_worker("narrow", "--cpus", "1", "--disk-limit", "399MiB" if IS_CONTROL else "400MiB")
    cluster.wait_for_workers("large", "small", "narrow")
    job_file = cluster.write_file(
        "job.toml",
        f"""
[tasks.align]
cpus = 2
disk = "51MiB"
outputs = ["x"]
command = "head -c 50M /dev/zero > out/x; {cluster.make_barrier_command("release")}"
""",
    )
    cluster.run_command("submit", job_file)
    cluster.wait_for_task_state(1, "align", "running")
    time.sleep(0.5)
    cluster.kill_worker("large")
    holds_within(lambda: cluster.get_job_state(1) == "failed", 15)
    cluster.write_file("release", "")
    cluster.start_worker("large", *LARGE_OPTIONS)
    status = cluster.wait_for_job_end(1, 30)
    print(cluster.format_events(1))
exit_with_verdict(status["state"] != "finished", f"the job failed: {status['errors']}", "the job finished")
