"""C34: a `submit` without --results, whose job has run a task, waits for a closed data port without a timeout.

The control submits with --results.
"""

from cluster import IS_CONTROL, Cluster, exit_with_verdict, find_free_port, holds_within

JOB = """[files]
reads = "reads"

[tasks.index]
outputs = ["data"]
command = "touch out/data"

[tasks.report]
inputs = ["files/reads", "index/data"]
command = "true"
"""

with Cluster(["--lease", "300ms"]) as cluster:
    cluster.write_file("reads", "ACGT\n")
    cluster.start_scheduler()
    cluster.start_worker("only", "--advertise", f"127.0.0.1:{find_free_port()}")
    cluster.wait_for_workers("only")
    options = ["--results", "results"] if IS_CONTROL else []
    submitter = cluster.start_process("submit", "submit", cluster.write_file("job.toml", JOB), *options)
    has_exited = holds_within(lambda: submitter.poll() is not None, 20)
exit_with_verdict(not has_exited, "submit still waits after 66 leases", "submit exited")
