"""`worker drain` hangs a job: a rerun=never output is never saved, and one file is copied to the peer again and again.

The peer has space for either that output or the copy of another one that the drain has moved there.
The control has no drain.
"""

from cluster import END_STATES, IS_CONTROL, Cluster, exit_with_verdict, holds_within

with Cluster(["--lease", "2s"]) as cluster:
    cluster.start_scheduler()
    cluster.start_worker("large", "--cpus", "2", "--disk-limit", "120MiB")
    cluster.wait_for_workers("large")
    barrier = cluster.make_barrier_command("release")
    job_file = cluster.write_file(
        "job.toml",
        f"""
[tasks.reference]
disk = "12MiB"
outputs = ["x"]
command = "head -c 11M /dev/zero > out/x"

[tasks.align]
disk = "7MiB"
inputs = ["reference/x"]
outputs = ["x"]
command = "head -c 6M /dev/zero > out/x"

[tasks.acquire]
rerun = "never"
disk = "6MiB"
outputs = ["x"]
command = "head -c 5M /dev/zero > out/x; {barrier}"

[tasks.reduce]
disk = "1MiB"
inputs = ["reference/x", "align/x", "acquire/x"]
outputs = ["x"]
results = ["x"]
command = "wc -c < in/acquire/x > out/x"
""",
    )
    cluster.run_command("submit", job_file, "--results", "results")
    cluster.wait_for_task_state(1, "align", "finished")
    cluster.wait_for_task_state(1, "acquire", "running")
    cluster.start_worker("small", "--cpus", "1", "--disk-limit", "10MiB")
    cluster.wait_for_workers("small")
    if not IS_CONTROL:
        assert cluster.run_command("worker", "drain", "large").returncode == 0
        holds_within(lambda: cluster.list_replica_files("small", 6 << 20), 5)
    cluster.write_file("release", "")
    holds_within(lambda: cluster.get_job_state(1) in END_STATES, 30)
    state, task_states = cluster.get_job_state(1), cluster.get_task_states(1)
    print(cluster.run_command("workers").stdout, cluster.format_events(1))
exit_with_verdict(state != "finished", f"the job has state={state}, with tasks {task_states}", "the job finished")
