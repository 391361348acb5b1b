"""With its journal segment missing, the scheduler starts as a new cluster and deletes the graphs of the live jobs.

That happens if journal/ is restored after graphs/, or is a file system that is not mounted yet. The manual promises an
error that names the file, with all files unchanged. Once the intact journal is back, the scheduler cannot start any
more.

--control: the scheduler is not started while the segment is missing.
"""

import shutil

from harness import IS_CONTROL, Cluster, list_files, report_verdict, run_script, stop_process, wait_until

JOB = """
[tasks.first]
outputs = ["value"]
results = ["value"]
command = "echo saved > out/value"
"""


def main():
    with Cluster() as cluster:
        scheduler = cluster.start_scheduler()
        cluster.start_worker("w0")
        job_id = cluster.submit_job(JOB)
        wait_until(lambda: cluster.get_status(job_id)["state"] == "collecting", 30, "the job's task")
        stop_process(scheduler)
        journal = cluster.root / "state/journal"
        journal.rename(cluster.root / "journal-elsewhere")
        journal.mkdir()
        print("graphs before:", list_files(cluster.root / "state/graphs"))
        if not IS_CONTROL:
            scheduler = cluster.start_scheduler()
            print("start without the segment: exit code", scheduler.poll())
            stop_process(scheduler)
        print("graphs after:", list_files(cluster.root / "state/graphs"))
        shutil.rmtree(journal)
        (cluster.root / "journal-elsewhere").rename(journal)
        scheduler = cluster.start_scheduler()
        is_lost = scheduler.poll() is not None
        if is_lost:
            print(cluster.read_log("scheduler").splitlines()[-1])
        else:
            cluster.run_command("collect", job_id, "--results", "results", check=True)
    return report_verdict(
        is_lost,
        "the job's graph was deleted, and the intact journal no longer starts"
        if is_lost
        else "the job continued once the segment was back",
    )


run_script(main)
