"""`cluster start` with fewer `--workers` fails unfinished jobs with `rerun = "never"` outputs.

Promise: "Jobs that have not ended continue after the next `cluster start` on the same directory."
A local cluster with 4 workers is stopped during a job with rerun = "never" outputs, and started with --workers 1.
The consumers wait for a resource that only the second start offers. --control starts it with 4 workers again.

Duration: 40 s
"""

from cluster import IS_CONTROL, Cluster, exit_with_verdict, wait_until

SIZE_BYTES = 1000000
SAMPLE_COUNT = 8

with Cluster() as cluster:
    cluster.environment["HANDOFF_ACCESS"] = str(cluster.directory / "local" / "access")

    def start_cluster(worker_count, *options):
        result = cluster.run_command(
            "cluster",
            "start",
            "--directory",
            "local",
            "--workers",
            worker_count,
            "--cpus",
            1,
            "--disk-limit",
            "1GB",
            "--scheduler-option=--http=off",
            *options,
        )
        print(f"cluster start --workers {worker_count}: exit_code={result.returncode} stderr={result.stderr!r}")

    def count_copies():
        return [len(cluster.list_replica_files(f"local/worker-{index}", SIZE_BYTES)) for index in range(4)]

    try:
        start_cluster(4)
        job_path = cluster.write_file(
            "job.toml",
            f"""
[axes]
sample = {[f"s{index}" for index in range(SAMPLE_COUNT)]}

[tasks.acquire]
for = ["sample"]
rerun = "never"
outputs = ["raw"]
command = "sleep 0.5; head -c {SIZE_BYTES} /dev/urandom > out/raw"

[tasks.analyze]
for = ["sample"]
inputs = ["acquire/raw"]
resources = {{ license = 1 }}
command = "true"
""",
        )
        result = cluster.run_command("submit", job_path)
        assert result.returncode == 0, result.stderr
        wait_until(
            lambda: cluster.query_json("status", 1)["task_counts"]["finished"] == SAMPLE_COUNT, 30, "all acquire tasks"
        )
        cluster.run_command("cluster", "stop", "--directory", "local")
        print("copies per worker after the stop:", count_copies())
        start_cluster(4 if IS_CONTROL else 1, "--worker-option=--resource=license=1")
        status = cluster.wait_for_job_end(1, 90)
        print(f"state={status['state']} errors={status['errors'][:1]}")
        print("copies per worker at the job's end:", count_copies())
    finally:
        cluster.run_command("cluster", "stop", "--directory", "local")

exit_with_verdict(
    status["state"] != "finished",
    "the job failed although all of its files are in the cluster's directory",
    "the job continued",
)
