"""C31: a task that outgrows the only disk never fails while another job stores 2% of that disk.

The other job waits for a GPU worker. `--control` leaves it out.
"""

from cluster import END_STATES, IS_CONTROL, Cluster, exit_with_verdict, holds_within

with Cluster(["--lease", "2s"]) as cluster:
    other_job = cluster.write_file(
        "other.toml",
        """
[tasks.produce]
outputs = ["data"]
command = "head -c 700K /dev/zero > out/data"

[tasks.consume]
inputs = ["produce/data"]
resources = { gpu = 1 }
command = "true"
""",
    )
    job = cluster.write_file(
        "job.toml",
        """
[tasks.large]
outputs = ["data"]
command = "for i in $(seq 640); do head -c 100K /dev/zero; sleep 0.002; done > out/data"
""",
    )
    cluster.start_scheduler()
    cluster.start_worker("worker", "--cpus", "1", "--disk-limit", "32MiB")
    cluster.wait_for_workers("worker")
    if not IS_CONTROL:
        cluster.wait_for_task_state(cluster.query_json("submit", other_job)["id"], "produce", "finished")
    job_id = cluster.query_json("submit", job)["id"]
    holds_within(lambda: cluster.get_job_state(job_id) in END_STATES, 25)
    status = cluster.query_json("status", job_id)
    print(status["notes"], cluster.format_events(job_id))
    exit_with_verdict(status["state"] != "failed", f"the job has state={status['state']}", "the task failed")
