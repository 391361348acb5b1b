"""A waiting clone of a worker's directory takes over its identity in a scheduler restart, and saved outputs are lost.

The clone (a machine image or a restored backup) is refused while the original is connected, and keeps retrying. After
a scheduler restart the first Hello wins, even from the older copy. The original is alive and has the only copy of an
output, but is refused from then on. The job fails, and the original keeps the files of the ended job.
To make the order deterministic, the original is paused for 2 s during the restart, which is less than a lease.

--control: no clone runs.

Duration: 40 s
"""

import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, list_files, report_verdict, run_script, stop_process, wait_until

JOB = """
[tasks.produce]
outputs = ["value"]
results = ["value"]
rerun = "never"
command = "echo saved > out/value"
"""


def main():
    with Cluster() as cluster:
        options = ["state", "--missing-input-timeout", "5s"]
        scheduler = cluster.start_scheduler(*options)
        original = cluster.start_worker("original")
        time.sleep(1.5)
        shutil.copytree(
            cluster.root / "original",
            cluster.root / "clone",
            symlinks=True,
            ignore=shutil.ignore_patterns("put.socket"),
        )
        job_id = cluster.submit_job(JOB)
        wait_until(lambda: cluster.get_status(job_id)["state"] == "collecting", 30, "the task")
        if not IS_CONTROL:
            cluster.start_worker("clone", waits=False)
            wait_until(lambda: "refused" in cluster.read_log("clone"), 30, "the refusal of the clone")
        stop_process(scheduler)
        original.send_signal(signal.SIGSTOP)
        cluster.start_scheduler(*options)
        time.sleep(2)
        original.send_signal(signal.SIGCONT)
        result = cluster.run_command("collect", job_id, "--results", "results")
        print(result.stderr, end="")
        wait_until(lambda: not list_files(cluster.root / "original/jobs"), 31)
        print("original:", cluster.read_log("original").splitlines()[-1])
        print("its files after the job's end:", list_files(cluster.root / "original/jobs"))
    return report_verdict(result.returncode != 0, f"collect exited with {result.returncode}")


run_script(main)
