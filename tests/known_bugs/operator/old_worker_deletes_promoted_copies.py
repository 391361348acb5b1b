"""Release 0.2.0 ($HANDOFF_0_2_0_BINARY), started by mistake on a current worker directory, deletes durable replicas.

A cache copy that was promoted keeps the suffix .cache and gets a marker. That format came after 0.2.0, but `identity`
still says version=1. So the old worker accepts the directory and deletes the copy as a stray file, before the scheduler
refuses it. After a drain of its peers, that is the last copy of an output with rerun = "never".

--control: the old release is not started.

Requires: $HANDOFF_0_2_0_BINARY
"""

import os
import signal

from harness import IS_CONTROL, Cluster, list_files, report_verdict, run_script, stop_process, wait_until

OLD_BINARY = os.path.abspath(os.environ["HANDOFF_0_2_0_BINARY"])
JOB = """
[tasks.produce]
outputs = ["value"]
rerun = "never"
command = "head -c 1000000 /dev/urandom > out/value"

[tasks.first]
inputs = ["produce/value"]
resources = { first = 1 }
command = "true"

[tasks.second]
inputs = ["produce/value"]
resources = { second = 1 }
command = "true"
"""


def main():
    with Cluster() as cluster:

        def list_replicas():
            return [path for path in list_files(cluster.root / "w2/jobs") if "sandbox" not in path]

        cluster.start_scheduler("state", "--missing-input-timeout", "10s")
        for name in ("w0", "w1"):
            cluster.start_worker(name)
        job_id = cluster.submit_job(JOB)
        wait_until(lambda: cluster.get_status(job_id)["task_counts"]["finished"] == 1, 30, "task produce")
        worker = cluster.start_worker("w2", "--resource", "first=1")
        wait_until(lambda: cluster.get_status(job_id)["task_counts"]["finished"] == 2, 30, "task first")
        for name in ("w0", "w1"):
            cluster.run_command("worker", "drain", name, "--wait", check=True)
        stop_process(worker, signal.SIGKILL)
        print("before:", list_replicas())
        if not IS_CONTROL:
            old_worker = cluster.start_process(
                "old", "worker", "--directory", "w2", "--name", "w2", "--listen", "127.0.0.1:0", binary=OLD_BINARY
            )
            old_worker.wait(30)
            print(cluster.read_log("old").splitlines()[-1])
        print("after:", list_replicas())
        cluster.start_worker("w2", "--resource", "second=1")
        result = cluster.run_command("wait", job_id)
        print(result.stderr, end="")
    return report_verdict(result.returncode != 0, f"wait exited with {result.returncode}")


run_script(main)
