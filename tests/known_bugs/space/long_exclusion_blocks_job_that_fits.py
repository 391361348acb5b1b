"""C10: a job that fits the healthy worker makes no progress for the whole exclusion of an unreachable worker.

The control leaves out the second worker.
Duration: 45 s
"""

from cluster import IS_CONTROL, Cluster, exit_with_verdict, find_free_port, holds_within, wait_until

TIMEOUT_SECONDS = 9
with Cluster(["--lease", "1s", "--missing-input-timeout", "200ms"]) as cluster:
    cluster.start_scheduler()
    cluster.start_worker("healthy", "--cpus", "1", "--disk-limit", "100MiB")
    if not IS_CONTROL:
        address = f"127.0.0.1:{find_free_port()}"
        cluster.start_worker("unreachable", "--cpus", "1", "--disk-limit", "100MiB", "--advertise", address)
    cluster.wait_for_workers(*cluster.workers)
    if not IS_CONTROL:
        # The results of this job raise the duration of the exclusions.
        text = "".join(
            f'[tasks.t{index}]\noutputs = ["x"]\nresults = ["x"]\ncommand = "sleep 0.5; head -c 1M /dev/zero > out/x"\n'
            for index in range(200)
        )
        other_client = cluster.start_process(
            "other", "run", cluster.write_file("other.toml", text), "--results", "other"
        )
        wait_until(lambda: "no tasks for 12s" in cluster.read_log("scheduler"), 45, "an exclusion of 12 s")
        cluster.run_command("cancel", 1)
        other_client.wait()
    (cluster.directory / "input").write_bytes(bytes(40 << 20))
    job_file = cluster.write_file(
        "job.toml",
        """
[files]
input = "input"
[tasks.first]
disk = "41MiB"
inputs = ["files/input"]
outputs = ["x"]
command = "cat in/files/input > out/x"
[tasks.second]
disk = "41MiB"
inputs = ["first/x"]
outputs = ["x"]
results = ["x"]
command = "cat in/first/x > out/x"
""",
    )
    client = cluster.start_process("run", "run", job_file, "--results", "results")
    holds_within(lambda: client.poll() is not None, TIMEOUT_SECONDS)
    exit_code = client.poll()
    job_id = 1 if IS_CONTROL else 2
    print(cluster.read_log("scheduler"), cluster.format_events(job_id), sep="\n")
    print(cluster.run_command("objects", job_id).stdout, cluster.query_json("status", job_id)["notes"])
exit_with_verdict(exit_code != 0, f"exit_code={exit_code} after {TIMEOUT_SECONDS} s", "the job finished")
