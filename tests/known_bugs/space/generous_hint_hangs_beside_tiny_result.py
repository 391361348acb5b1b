"""C30: `submit` and `wait` never end for a job that fits half a disk, if it has a generous hint and a 2-byte result.

The job's real peak is 14 MiB on a disk of 32 MiB. `--control` leaves out the result.
"""

from cluster import END_STATES, IS_CONTROL, Cluster, exit_with_verdict, holds_within

with Cluster(["--lease", "2s"]) as cluster:
    job = cluster.write_file(
        "job.toml",
        f"""
[tasks.first]
outputs = ["data", "summary"]
results = {[] if IS_CONTROL else ["summary"]}
command = "head -c 7M /dev/zero > out/data; echo a > out/summary"

[tasks.prepare]
inputs = ["first/summary"]
outputs = ["data"]
disk = "26MiB"
command = "head -c 7M /dev/zero > out/data"

[tasks.merge]
inputs = ["first/data", "prepare/data"]
command = "true"
""",
    )
    cluster.start_scheduler()
    cluster.start_worker("worker", "--cpus", "1", "--disk-limit", "32MiB")
    cluster.wait_for_workers("worker")
    job_id = cluster.query_json("submit", job)["id"]
    holds_within(lambda: cluster.get_job_state(job_id) in (*END_STATES, "collecting"), 20)
    status = cluster.query_json("status", job_id)
    print(status["notes"], cluster.format_events(job_id))
    exit_with_verdict(
        status["state"] not in ("finished", "collecting"), f"the job has state={status['state']}", "all tasks finished"
    )
