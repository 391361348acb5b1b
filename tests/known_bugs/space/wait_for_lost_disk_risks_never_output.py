"""While a job waits for the crashed worker with the largest disk, it gives up the second copy of a rerun=never output.

The space goes to an attempt whose `disk` hint exceeds the whole small worker. The crashed worker had no file of the
job, so one further loss destroys the output. In the control the large worker gets SIGTERM, and both copies stay.
"""

import signal
import time

from cluster import IS_CONTROL, Cluster, exit_with_verdict, holds_within

LARGE_OPTIONS = ["--cpus", "1", "--disk-limit", "200MiB"]
SMALL_NAMES = ["small-1", "small-2"]
OUTPUT_BYTES = 25 << 20

with Cluster(["--lease", "2s", "--missing-input-timeout", "3s"]) as cluster:
    cluster.start_scheduler()
    for name in SMALL_NAMES:
        cluster.start_worker(name, "--cpus", "1", "--disk-limit", "40MiB")
    cluster.wait_for_workers(*SMALL_NAMES)
    job_file = cluster.write_file(
        "job.toml",
        f"""
[tasks.acquire]
rerun = "never"
disk = "26MiB"
outputs = ["x"]
command = "head -c {OUTPUT_BYTES} /dev/zero > out/x"

[tasks.prepare]
disk = "1MiB"
inputs = ["acquire/x"]
outputs = ["x"]
command = "{cluster.make_barrier_command("release")}; echo > out/x"

[tasks.align]
disk = "51MiB"
inputs = ["prepare/x"]
outputs = ["x"]
command = "head -c 24M /dev/zero > out/x; sleep 3; head -c 26M /dev/zero >> out/x"

[tasks.reduce]
disk = "1MiB"
inputs = ["acquire/x", "align/x"]
outputs = ["x"]
results = ["x"]
command = "wc -c < in/acquire/x > out/x"
""",
    )
    cluster.run_command("submit", job_file, "--results", "results")
    cluster.wait_for_task_state(1, "prepare", "running")
    cluster.start_worker("large", *LARGE_OPTIONS)
    cluster.wait_for_workers("large")
    cluster.workers["large"].send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    cluster.workers["large"].wait()
    time.sleep(3)
    cluster.write_file("release", "")

    def list_holders():
        return [name for name in SMALL_NAMES if cluster.list_replica_files(name, OUTPUT_BYTES)]

    holds_within(lambda: "rerun=never" in cluster.format_events(1) and len(list_holders()) == 1, 15)
    print("holders:", holders := list_holders())
    cluster.kill_worker(holders[0])
    cluster.start_worker("large", *LARGE_OPTIONS)
    status = cluster.wait_for_job_end(1, 30)
    print(cluster.format_events(1))
exit_with_verdict(status["state"] != "finished", f"the job failed: {status['errors']}", "the job finished")
