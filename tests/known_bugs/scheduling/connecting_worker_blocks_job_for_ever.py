"""C10, B6: a worker with a failing disk stays `connecting`, and its needed output is never served or recomputed.

The worker's `jobs/` becomes read-only, a job is cancelled, and the scheduler restarts. `--control` leaves out the
restart. Runs in a mount namespace of its own, and needs `unshare`.
"""

import os
import subprocess
import sys

if "HANDOFF_TEST_NAMESPACE" not in os.environ:
    if subprocess.run(["unshare", "-rm", "true"]).returncode != 0:
        sys.exit(2)
    os.environ["HANDOFF_TEST_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-rm", sys.executable, *sys.argv])

from cluster import END_STATES, IS_CONTROL, Cluster, exit_with_verdict, holds_within

JOB = """
[tasks.produce]
outputs = ["data"]
command = "head -c 1000000 /dev/zero > out/data"

[tasks.consume]
inputs = ["produce/data"]
resources = { gpu = 1 }
command = "true"
"""

with Cluster(["--lease", "500ms"]) as cluster:
    job = cluster.write_file("job.toml", JOB)
    cluster.start_scheduler()
    cluster.start_worker("failing", "--cpus", "1", "--zone", "one")
    cluster.wait_for_workers("failing")
    cancelled_id, job_id = (cluster.query_json("submit", job)["id"] for _ in range(2))
    for number in (cancelled_id, job_id):
        cluster.wait_for_task_state(number, "produce", "finished")
    jobs_directory = cluster.directory / "failing" / "jobs"
    subprocess.run(["mount", "--bind", "-o", "ro", jobs_directory, jobs_directory], check=True)
    try:
        cluster.run_command("cancel", cancelled_id).check_returncode()
        if not IS_CONTROL:
            cluster.kill_scheduler()
            cluster.start_scheduler()
        cluster.start_worker("healthy", "--cpus", "1", "--zone", "one", "--resource", "gpu=1")
        cluster.wait_for_workers("healthy")
        # This exceeds the 12 s of a handshake, and 50 leases.
        holds_within(lambda: cluster.get_job_state(job_id) in END_STATES, 26)
        state = cluster.get_job_state(job_id)
        message = f"state={state} tasks={cluster.get_task_states(job_id)} workers={cluster.get_worker_states()}"
    finally:
        subprocess.run(["umount", "--lazy", jobs_directory])
    exit_with_verdict(state != "finished", message, message)
