"""A worker that is away across two takeovers deletes a replica that is still needed.

Promise: A worker that returns keeps its replicas that are valid and needed, and they are used.
w0 and w1 hold a rerun = "never" output of a held job. w0 is down while the job is resumed twice, because the first
correction fails too. Then w1 is lost and w0 returns with an intact copy. --control resumes only once.
"""

from cluster import IS_CONTROL, Cluster, exit_with_verdict, wait_until

SIZE_BYTES = 1000000
WORKER_OPTIONS = ["--cpus", 2, "--disk-limit", "1GB"]

with Cluster() as cluster:
    cluster.start_scheduler()
    for name in ["w0", "w1"]:
        cluster.start_worker(name, *WORKER_OPTIONS)
    cluster.wait_for_workers("w0", "w1")

    def write_job(analyze_command):
        return cluster.write_file(
            "job.toml",
            f"""
hold_on_failure = "24h"

[tasks.acquire]
rerun = "never"
outputs = ["raw"]
command = "echo start >> {cluster.directory}/starts; head -c {SIZE_BYTES} /dev/urandom > out/raw"

[tasks.analyze]
inputs = ["acquire/raw"]
outputs = ["n"]
results = ["n"]
retries = 0
command = "{analyze_command}"
""",
        )

    cluster.run_command("run", write_job("exit 1"), "--results", "results")
    cluster.kill_worker("w0")
    wait_until(lambda: cluster.get_worker_states()["w0"] == "lost", 30, "the loss of w0")
    if not IS_CONTROL:
        print(
            cluster.run_command("run", write_job("exit 2"), "--results", "results", "--resume").stderr.splitlines()[0]
        )
    job_id = 2 if IS_CONTROL else 3
    job_path = write_job(cluster.make_barrier_command("barrier") + "; wc -c < in/acquire/raw > out/n")
    cluster.start_process("run", "run", job_path, "--results", "results", "--resume")
    cluster.wait_for_task_state(job_id, "analyze", "running")
    cluster.kill_worker("w1")
    print("w0 before its return:", cluster.list_replica_files("w0", SIZE_BYTES))
    cluster.start_worker("w0", *WORKER_OPTIONS)
    cluster.wait_for_workers("w0")
    print("w0 after its return:", cluster.list_replica_files("w0", SIZE_BYTES))
    cluster.write_file("barrier", "")
    status = cluster.wait_for_job_end(job_id)
    print(f"state={status['state']} start_count={cluster.count_lines('starts')} errors={status['errors']}")

exit_with_verdict(
    status["state"] != "finished",
    "the returning worker deleted the last copy, and the job failed",
    "the returning worker's copy was used",
)
