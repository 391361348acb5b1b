"""A task that has never started fails for good, because all its attempts go to a worker with a read-only file system.

The healthy worker is busy meanwhile. The task has retries=0; three faulty workers also use up the default. With
--control, the faulty worker is killed instead.

Requires: mkfs.ext4 /dev/loop-control
Duration: 30 s
"""

from disk_support import start_read_only_worker
from scenario import make_task, make_wait_command, run_scenario, wait_for_job_end, wait_until


def show_bug(cluster):
    started, gate = cluster.directory / "started", cluster.directory / "gate"
    cluster.start_scheduler("--lease=1s")
    cluster.start_worker(name="healthy", cpus=1)
    cluster.submit([make_task("long", f"touch {started}; {make_wait_command(gate)}; touch out/x", results=[])])
    wait_until(started.exists, "the healthy worker is busy")
    start_read_only_worker(cluster)
    job_id = cluster.submit([make_task("call", "touch out/x", results=[])])
    wait_for_job_end(cluster, job_id, 30)
    gate.touch()
    if (status := wait_for_job_end(cluster, job_id, 60))["state"] != "finished":
        return f"the job has state={status['state']} and errors={status['errors']}"


run_scenario(show_bug)
