"""`worker drain NAME --wait` exits with 0 although a worker of that name was lost with the only copy of an output.

Two workers on one machine (one per disk) both have the default name, the host name. The drain applies to both. If the
one that joined first dies, the listing hides it behind the second, so --wait sees only "drained". Its exit code 0 tells
the operator that the directories can be wiped.

--control: the worker that joined second dies instead, and --wait exits with 1.
"""

import signal

from harness import IS_CONTROL, Cluster, list_files, report_verdict, run_script, stop_process, wait_until

JOB = """
[tasks.produce]
outputs = ["value"]
results = ["value"]
resources = { victim = 1 }
command = "echo saved > out/value"
"""


def main():
    with Cluster() as cluster:
        cluster.start_scheduler()
        victim_index = 1 if IS_CONTROL else 0
        workers = []
        for index in range(2):
            options = ["--resource", "victim=1"] if index == victim_index else []
            workers.append(cluster.start_worker("compute7", *options, directory=f"disk{index}", waits=False))
            wait_until(
                lambda index=index: cluster.get_worker_states("compute7") == ["active"] * (index + 1),
                30,
                "a worker's start",
            )
        job_id = cluster.submit_job(JOB)
        wait_until(lambda: cluster.get_status(job_id)["state"] == "collecting", 30, "the job's task")
        drain = cluster.start_process("drain", "worker", "drain", "compute7", "--wait")
        wait_until(lambda: "draining" in cluster.get_worker_states("compute7"), 30, "the start of the drain")
        # No other worker exists, so the holder of the result is still draining when it dies.
        wait_until(lambda: workers[1 - victim_index].poll() is not None, 30, "the drain of the empty worker")
        stop_process(workers[victim_index], signal.SIGKILL)
        exit_code = drain.wait(30)
        print(cluster.read_log("drain"), end="")
        print("files of the dead worker:", list_files(cluster.root / f"disk{victim_index}/jobs"))
        print("objects:", [(row["name"], row["state"]) for row in cluster.query_json("objects", job_id)])
    return report_verdict(exit_code == 0, f"drain --wait exited with {exit_code} after the loss of a draining worker")


run_script(main)
