"""C33: all retries of a task run on the worker on which every task fails, although an idle worker could run it.

The policy sends the retry to a worker whose disk is too small for the input, and the core then starts it on the worker
that has the input. `--control` leaves out the small worker. With `--restart`, the trigger is instead a scheduler
restart during the task's `retry_delay`.
"""

import sys

from cluster import IS_CONTROL, Cluster, exit_with_verdict, wait_until

has_restart = "--restart" in sys.argv
with Cluster() as cluster:
    job = cluster.write_file(
        "job.toml",
        f"""
[tasks.produce]
outputs = ["data"]
resources = {{ first = 1 }}
command = "head -c 60000000 /dev/zero > out/data"

[tasks.consume]
inputs = ["produce/data"]
{"retries = 1" + chr(10) + 'retry_delay = "4s"' if has_restart else ""}
command = 'echo $HANDOFF_WORKER >> {cluster.directory}/starts; [ $HANDOFF_WORKER != bad ]'
""",
    )
    cluster.start_scheduler()
    names = ["bad", "good"] if IS_CONTROL or has_restart else ["bad", "small", "good"]
    for name in names:
        options = {"bad": ["--resource", "first=1"], "small": ["--disk-limit", "50M"], "good": []}[name]
        cluster.start_worker(name, "--cpus", "1", "--zone", "one", *options)
        cluster.wait_for_workers(name)
    job_id = cluster.query_json("submit", job)["id"]
    if has_restart and not IS_CONTROL:
        wait_until(lambda: "attempt_failed" in cluster.format_events(job_id), 20, "the first failure")
        cluster.kill_scheduler()
        cluster.start_scheduler()
    status = cluster.wait_for_job_end(job_id, 30)
    starts = (cluster.directory / "starts").read_text().split()
    assert starts[0] == "bad", f"the first attempt ran on {starts[0]}"
    exit_with_verdict(status["state"] != "finished", f"the attempts ran on {starts}", f"the attempts ran on {starts}")
