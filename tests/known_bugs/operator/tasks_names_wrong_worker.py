"""After a rerun is called off, `tasks` and `explain` name the rerun's worker for a task that finished on another.

The task finishes on w0. While w0 is paused, a rerun starts on w1. Then w0 returns with the output, and the rerun is
killed. The saved output and run time are those of w0, but the listing says that the task finished on w1.

--control: w0 is not paused.
"""

import signal

from harness import IS_CONTROL, Cluster, report_verdict, run_script, wait_until

JOB = """
[tasks.produce]
outputs = ["worker"]
results = ["worker"]
command = "[ $HANDOFF_ATTEMPT = 1 ] || { touch ROOT/rerun; sleep 100; }; echo $HANDOFF_WORKER > out/worker"
"""


def main():
    with Cluster() as cluster:
        cluster.start_scheduler("state", "--lease", "2s", "--replication", "none")
        worker = cluster.start_worker("w0")
        job_id = cluster.submit_job(JOB.replace("ROOT", str(cluster.root)))
        wait_until(lambda: cluster.get_status(job_id)["state"] == "collecting", 30, "the task")
        cluster.start_worker("w1")
        if not IS_CONTROL:
            worker.send_signal(signal.SIGSTOP)
            wait_until((cluster.root / "rerun").exists, 30, "the rerun")
            worker.send_signal(signal.SIGCONT)
        cluster.run_command("collect", job_id, "--results", "results", check=True)
        expected = (cluster.root / "results/produce/worker").read_text().strip()
        print(cluster.run_command("tasks", job_id).stdout, end="")
        listed = cluster.query_json("tasks", job_id)[0]["worker"]
    return report_verdict(listed != expected, f"the result was made on {expected}, and `tasks` lists {listed}")


run_script(main)
