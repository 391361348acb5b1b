"""O2, C30: after the deadline of `worker drain --kill-after`, a drain and a job that fits wait for each other for ever.

The drain needs space that the job stores only for reruns, and the scheduler does not release that space while a drain
is past its deadline. `--control` leaves out `--kill-after`.
"""

from cluster import END_STATES, IS_CONTROL, Cluster, exit_with_verdict, holds_within
from merge_job import make_merge_job

with Cluster(["--lease", "2s"]) as cluster:
    barrier = cluster.make_barrier_command("continue")
    job_text = make_merge_job(16).replace("echo 8 >", f"{barrier}; echo 8 >")
    cluster.start_scheduler()
    names = ("first", "second", "third")
    for name in names:
        cluster.start_worker(name, "--cpus", "1", "--disk-limit", "32MiB")
    cluster.wait_for_workers(*names)
    job_id = cluster.query_json("submit", cluster.write_file("job.toml", job_text))["id"]
    cluster.wait_for_task_state(job_id, "merge8", "running")
    cluster.run_command("worker", "drain", "third", *([] if IS_CONTROL else ["--kill-after", "1s"])).check_returncode()
    cluster.write_file("continue", "")
    holds_within(lambda: cluster.get_job_state(job_id) in END_STATES, 25)
    status = cluster.query_json("status", job_id)
    print(cluster.run_command("workers").stdout, status["notes"], cluster.format_events(job_id))
    exit_with_verdict(status["state"] != "finished", f"the job has state={status['state']}", "the job finished")
