"""While the only worker drains and waits for a peer, `status` says that the job waits for disk space.

--control: the worker is not drained.
"""

from harness import IS_CONTROL, Cluster, report_verdict, run_script, wait_until

JOB = """
[axes]
index = ["1", "2", "3", "4"]

[tasks.produce]
for = ["index"]
outputs = ["data"]
command = "sleep 1; echo > out/data"

[tasks.gather]
inputs = ["produce/data"]
command = "true"
"""


def main() -> int:
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.start_worker("worker")
        job_id = cluster.submit_job(JOB)
        wait_until(lambda: cluster.query_json("tasks", job_id, "--state", "finished"), 30, "the first task")
        if not IS_CONTROL:
            cluster.run_command("worker", "drain", "worker", check=True)
        has_note = bool(wait_until(lambda: "disk space" in cluster.run_command("status", job_id).stdout, 15))
    return report_verdict(has_note, f"has_note={has_note}")


run_script(main)
