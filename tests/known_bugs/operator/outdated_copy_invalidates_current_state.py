"""A start on an outdated copy makes the CURRENT state directory permanently unusable.

The operator starts the scheduler on yesterday's backup by mistake. One worker that has seen no more than the backup
(here a new one) joins. Then a worker that has seen more connects, and the scheduler stops with "Nothing was deleted.
Start the scheduler with the current state directory". After the operator has done that, the first worker makes the
scheduler record that the current directory is an outdated copy. It never starts again, and the running job is lost.

--control: no worker joins the scheduler that runs on the backup.
"""

import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, report_verdict, run_script, stop_process, wait_until

JOB = """
[tasks.first]
outputs = ["value"]
rerun = "never"
command = "echo saved > out/value"

[tasks.second]
inputs = ["first/value"]
outputs = ["copy"]
results = ["copy"]
command = "cp in/first/value out/copy"
"""


def main():
    with Cluster() as cluster:
        scheduler = cluster.start_scheduler()
        old_worker = cluster.start_worker("old")
        stop_process(scheduler)
        shutil.copytree(cluster.root / "state", cluster.root / "backup")
        scheduler = cluster.start_scheduler()
        job_id = cluster.submit_job(JOB)
        wait_until(lambda: cluster.get_status(job_id)["state"] == "collecting", 30, "the job's tasks")
        time.sleep(2)  # The worker saves its journal position once per second.
        stop_process(scheduler)
        stop_process(old_worker, signal.SIGKILL)

        scheduler = cluster.start_scheduler("backup")
        new_worker = None if IS_CONTROL else cluster.start_worker("new")
        cluster.start_worker("old", waits=False)
        print("scheduler on the backup: exit code", scheduler.wait(30))
        print(cluster.read_log("scheduler").splitlines()[-1])

        scheduler = cluster.start_scheduler("state")
        new_worker = new_worker or cluster.start_worker("new")
        if wait_until(lambda: scheduler.poll() is not None, 8):
            print("scheduler on the current directory: exit code", scheduler.returncode)
            print(cluster.read_log("scheduler").splitlines()[-1])
            stop_process(new_worker, signal.SIGKILL)
            scheduler = cluster.start_scheduler("state")
            print("next start on the current directory, without that worker: exit code", scheduler.poll())
        is_lost = scheduler.poll() is not None
        if not is_lost:
            cluster.run_command("collect", job_id, "--results", "results", check=True)
    return report_verdict(
        is_lost,
        "the current state directory never starts again, and its job is lost"
        if is_lost
        else "the current state directory continued the job",
    )


run_script(main)
