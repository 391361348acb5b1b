"""C30: a job that fits never finishes while any worker gets SIGTERM once per absence timeout (by default 10 minutes).

The stopped workers are empty and have run no task. Here the absence timeout is 9 s, and one of them stops every 6 s.
`--control` removes them with `worker drain` instead.
"""

import time

from cluster import END_STATES, IS_CONTROL, Cluster, exit_with_verdict, holds_within
from merge_job import make_merge_job


def add_and_remove_worker(cluster, name):
    cluster.start_worker(name, "--cpus", "1", "--disk-limit", "1MiB")
    cluster.wait_for_workers(name)
    if IS_CONTROL:
        cluster.run_command("worker", "drain", name).check_returncode()
    else:
        cluster.workers[name].terminate()


with Cluster(["--lease", "2s", "--missing-input-timeout", "300ms"]) as cluster:
    cluster.start_scheduler()
    for name in ("first", "second"):
        cluster.start_worker(name, "--cpus", "1", "--disk-limit", "32MiB")
    cluster.wait_for_workers("first", "second")
    add_and_remove_worker(cluster, "temporary0")
    time.sleep(0.5)
    job_id = cluster.query_json("submit", cluster.write_file("job.toml", make_merge_job()))["id"]
    for index in range(1, 5):
        if holds_within(lambda: cluster.get_job_state(job_id) in END_STATES, 6):
            break
        add_and_remove_worker(cluster, f"temporary{index}")
    status = cluster.query_json("status", job_id)
    print(status["notes"], cluster.format_events(job_id))
    exit_with_verdict(status["state"] != "finished", f"the job has state={status['state']}", "the job finished")
