"""O3, O4: a worker with a replica ignores `--idle-timeout` for as long as the scheduler is down.

`--control` leaves the scheduler running, and adds a peer that takes the replica.
"""

from cluster import IS_CONTROL, Cluster, exit_with_verdict, holds_within

with Cluster(["--lease", "2s"]) as cluster:
    job = cluster.write_file(
        "job.toml", '[tasks.produce]\noutputs = ["data"]\nresults = ["data"]\ncommand = "echo a > out/data"\n'
    )
    cluster.start_scheduler()
    cluster.start_worker("idle", "--cpus", "1", "--idle-timeout", "4s", "--drain-timeout", "2s")
    cluster.wait_for_workers("idle")
    job_id = cluster.query_json("submit", job)["id"]
    cluster.wait_for_task_state(job_id, "produce", "finished")
    if IS_CONTROL:
        cluster.start_worker("peer", "--cpus", "1")
    else:
        cluster.kill_scheduler()
    has_exited = holds_within(lambda: cluster.workers["idle"].poll() is not None, 20)
    exit_with_verdict(not has_exited, "the worker runs after 20 s, with idle_timeout=4s", "the worker has exited")
