"""C30: a job that fits half a disk hangs while another job has an uncollected result of 2% of a disk.

The job merges `rerun = "never"` outputs with a peak of 4.1 MiB, on disks of 32 MiB. It needs the scheduler to
release the outputs that are stored only for reruns. `--control` collects the other job's result first.
"""

from cluster import END_STATES, IS_CONTROL, Cluster, exit_with_verdict, holds_within
from merge_job import make_merge_job

with Cluster(["--lease", "2s"]) as cluster:
    other_job = cluster.write_file(
        "other.toml",
        '[tasks.report]\noutputs = ["data"]\nresults = ["data"]\ncommand = "head -c 700K /dev/zero > out/data"\n',
    )
    cluster.start_scheduler()
    for name in ("first", "second"):
        cluster.start_worker(name, "--cpus", "1", "--disk-limit", "32MiB")
    cluster.wait_for_workers("first", "second")
    other_id = cluster.query_json("submit", other_job)["id"]
    cluster.wait_for_task_state(other_id, "report", "finished")
    if IS_CONTROL:
        cluster.run_command("collect", other_id, "--results", "results").check_returncode()
    job_id = cluster.query_json("submit", cluster.write_file("job.toml", make_merge_job()))["id"]
    holds_within(lambda: cluster.get_job_state(job_id) in END_STATES, 20)
    print(cluster.query_json("status", job_id)["notes"], cluster.format_events(job_id))
    state = cluster.get_job_state(job_id)
    exit_with_verdict(state != "finished", f"the job has state={state} after 20 s", "the job finished")
