"""C34: a collector that reaches no worker has no timeout while its job waits for space and an unrelated task runs.

The undelivered result occupies that space, so no task can free it. In the control, no unrelated task runs.

Duration: 30 s
"""

from cluster import IS_CONTROL, Cluster, exit_with_verdict, holds_within
from isolated_client import start_isolated_client

JOB = """[tasks.call]
outputs = ["vcf", "done"]
results = ["vcf"]
disk = "61MB"
command = "head -c 60MB /dev/zero > out/vcf; touch out/done"

[tasks.sort]
inputs = ["call/done"]
disk = "61MB"
command = "true"
"""

with Cluster(["--lease", "400ms"]) as cluster:
    cluster.start_scheduler()
    cluster.start_worker("holder", "--disk-limit", "100MB", "--cpus", 2)
    cluster.wait_for_workers("holder")
    if not IS_CONTROL:
        unrelated_job = cluster.write_file("unrelated.toml", '[tasks.serve]\ndisk = "1MB"\ncommand = "sleep 300"\n')
        assert cluster.run_command("submit", unrelated_job).returncode == 0
        cluster.wait_for_task_state(1, "serve", "running")
    job_id = int(cluster.run_command("submit", cluster.write_file("job.toml", JOB)).stdout)
    cluster.wait_for_task_state(job_id, "call", "finished")
    collector = start_isolated_client(cluster, "collector", "collect", job_id, "--results", "results")
    has_exited = holds_within(lambda: collector.poll() is not None, 30)
    print(cluster.read_log("collector")[-600:], cluster.get_task_states(job_id))
exit_with_verdict(not has_exited, "collect still waits after 75 leases", "collect exited")
