"""A submit fails for space seconds after the crash of the worker with the largest disk. The control has no crash."""

from cluster import IS_CONTROL, Cluster, exit_with_verdict, wait_until

with Cluster(["--lease", "2s"]) as cluster:
    cluster.start_scheduler()
    cluster.start_worker("large", "--cpus", "1", "--disk-limit", "60MiB")
    cluster.start_worker("small", "--cpus", "1", "--disk-limit", "4MiB")
    cluster.wait_for_workers("large", "small")
    cluster.write_file("reference", "x" * 5_000_000)
    job_file = cluster.write_file(
        "job.toml", '[files]\nreference = "reference"\n[tasks.read]\ninputs = ["files/reference"]\ncommand = "true"\n'
    )
    if not IS_CONTROL:
        cluster.kill_worker("large")
        wait_until(lambda: cluster.get_worker_states()["large"] == "lost", 20, "the loss of worker large")
    submit = cluster.start_process("submit", "submit", job_file)
    wait_until(lambda: submit.poll() is not None or cluster.get_job_state(1), 20, "the answer to the submit")
    is_refused, message = cluster.get_job_state(1) is None, cluster.read_log("submit")
exit_with_verdict(is_refused, f"the submit is refused: {message}", "the job is accepted")
