"""R7, R23: without any fault, a takeover fails a corrected job that a fresh run would finish.

It adopts a task with rerun = "never", and also that task's random ancestor, whose deleted output the corrected step
needs. The control has no hold_on_failure.
"""

from cluster import IS_CONTROL, Cluster, exit_with_verdict

JOB = """
[tasks.split]
outputs = ["x"]
command = "echo $SRANDOM > out/x"

[tasks.acquire]
rerun = "never"
inputs = ["split/x"]
outputs = ["x"]
command = "cp in/split/x out/x"

[tasks.count]
inputs = ["split/x"]
outputs = ["x"]
command = "echo WRONG > out/x"

[tasks.report]
retries = 0
inputs = ["acquire/x", "count/x"]
outputs = ["x"]
results = ["x"]
command = "grep -q right in/count/x; cp in/acquire/x out/x"
"""

with Cluster() as cluster:
    cluster.start_scheduler()
    for name in ("a", "b"):
        cluster.start_worker(name, "--cpus", "1")
    cluster.wait_for_workers("a", "b")
    job = ("" if IS_CONTROL else 'hold_on_failure = "1h"\n') + JOB
    assert cluster.run_command("run", cluster.write_file("job.toml", job), "--results", "results").returncode == 1
    job_file = cluster.write_file("job.toml", job.replace("WRONG", "right"))
    result = cluster.run_command("run", job_file, "--results", "results", "--resume")
    print(result.stderr, cluster.format_events(2), sep="")
exit_with_verdict(result.returncode != 0, "the corrected job failed", "the corrected job finished")
