"""Once 1,000 later workers have left, `worker drain --wait` exits with 0 when a long-lived worker dies in its drain.

The listing keeps the 1,000 departed workers that joined last, so the worker disappears at the moment of its loss, and
--wait takes the empty list for success. Slurm workers beside a permanent one reach that number. Takes about a minute.

--control: only 10 workers have left before, and --wait exits with 1.

Duration: 70 s
"""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, report_verdict, run_script, stop_process, wait_until

JOB = """
[tasks.produce]
outputs = ["value"]
results = ["value"]
command = "echo saved > out/value"
"""


def main():
    with Cluster() as cluster:

        def run_short_lived_worker(index):
            name = f"slurm-{index}"
            cluster.start_worker(name, "--idle-timeout", "200ms", waits=False).wait(60)
            shutil.rmtree(cluster.root / name, ignore_errors=True)

        cluster.start_scheduler()
        worker = cluster.start_worker("permanent")
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(run_short_lived_worker, range(10 if IS_CONTROL else 1030)))
        if not IS_CONTROL and len(cluster.query_json("workers")) <= 1000:
            raise RuntimeError("fewer than 1000 workers joined before their idle timeout")
        job_id = cluster.submit_job(JOB)
        wait_until(lambda: cluster.get_status(job_id)["state"] == "collecting", 30, "the task")
        drain = cluster.start_process("drain", "worker", "drain", "permanent", "--wait")
        wait_until(lambda: cluster.get_worker_states("permanent") == ["draining"], 30, "the start of the drain")
        stop_process(worker, signal.SIGKILL)
        exit_code = drain.wait(30)
        print(cluster.read_log("drain"), end="")
    return report_verdict(exit_code == 0, f"drain --wait exited with {exit_code} after the loss of the draining worker")


run_script(main)
