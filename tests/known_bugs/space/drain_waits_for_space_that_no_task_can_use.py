"""O2: a drain never moves a 1 MiB output to an empty peer, if the job's next task waits for a larger worker.

`--signal` sends SIGTERM instead of `worker drain`. `--control` gives the waiting task a small `disk` hint.
"""

import sys

from cluster import IS_CONTROL, Cluster, exit_with_verdict, holds_within

with Cluster(["--lease", "2s"]) as cluster:
    job = cluster.write_file(
        "job.toml",
        f"""
[tasks.produce]
outputs = ["data"]
command = "head -c 1M /dev/urandom > out/data"

[tasks.consume]
inputs = ["produce/data"]
outputs = ["data"]
resources = {{ gpu = 1 }}
disk = "{1 if IS_CONTROL else 200}MiB"
command = "touch out/data"
""",
    )
    cluster.start_scheduler()
    cluster.start_worker("old", "--cpus", "1", "--disk-limit", "100MiB", "--drain-timeout", "8s")
    cluster.wait_for_workers("old")
    job_id = cluster.query_json("submit", job)["id"]
    cluster.wait_for_task_state(job_id, "produce", "finished")
    cluster.start_worker("new", "--cpus", "1", "--disk-limit", "100MiB")
    cluster.wait_for_workers("new")
    if "--signal" in sys.argv:
        cluster.workers["old"].terminate()
    else:
        cluster.run_command("worker", "drain", "old").check_returncode()
    is_drained = holds_within(lambda: cluster.workers["old"].poll() == 0, 15)
    print(cluster.run_command("workers").stdout, cluster.format_events(job_id))
    exit_with_verdict(not is_drained, "old has not moved 1 MiB to an idle, empty worker in 15 s", "old is drained")
