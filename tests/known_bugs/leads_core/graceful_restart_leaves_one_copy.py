"""A graceful restart of one of two workers leaves a `rerun = "never"` output with one copy.

Promise: An output of rerun = "never" has two copies, so that one lost disk does not fail the job.
w0 and w1 both have the output. w1 restarts (SIGTERM), and w0 is lost with its disk before w1 is back. With --draining,
the output is instead saved and read while w1 drains. --control stops w1 with SIGKILL.
"""

import signal
import sys
import time

from cluster import IS_CONTROL, Cluster, exit_with_verdict, wait_until

SAVES_DURING_DRAIN = "--draining" in sys.argv
SIZE_BYTES = 1000000

with Cluster() as cluster:

    def start_worker(name):
        cluster.start_worker(name, "--cpus", 1, "--disk-limit", "1GB", "--resource", f"{name}=1")

    def count_copies():
        return {name: len(cluster.list_replica_files(name, SIZE_BYTES)) for name in cluster.workers}

    cluster.start_scheduler()
    start_worker("w0")
    start_worker("w1")
    cluster.wait_for_workers("w0", "w1")
    job_path = cluster.write_file(
        "job.toml",
        f"""
[tasks.acquire]
rerun = "never"
outputs = ["raw"]
resources = {{ w0 = 1 }}
command = "{cluster.make_barrier_command("acquire")}; head -c {SIZE_BYTES} /dev/urandom > out/raw"

[tasks.other]
resources = {{ w1 = 1 }}
command = "{cluster.make_barrier_command("other")}"

[tasks.analyze]
inputs = ["acquire/raw"]
outputs = ["n"]
results = ["n"]
command = "{cluster.make_barrier_command("analyze")}; wc -c < in/acquire/raw > out/n"
""",
    )
    cluster.start_process("run", "run", job_path, "--results", "results")
    cluster.wait_for_task_state(1, "other", "running")
    time.sleep(1)
    if SAVES_DURING_DRAIN:
        cluster.workers["w1"].terminate()
        wait_until(lambda: cluster.get_worker_states()["w1"] == "draining", 10, "the drain of w1")
    cluster.write_file("acquire", "")
    cluster.wait_for_task_state(1, "analyze", "running")
    print("when the consumer runs:", count_copies(), cluster.get_worker_states())
    cluster.write_file("other", "")
    if not SAVES_DURING_DRAIN:
        cluster.wait_for_task_state(1, "other", "done", "finished")
        cluster.workers["w1"].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    print("w1 exit code:", cluster.workers["w1"].wait(40), count_copies())
    cluster.kill_worker("w0")
    start_worker("w1")
    cluster.write_file("analyze", "")
    status = cluster.wait_for_job_end(1)
    print(f"state={status['state']} errors={status['errors']}")

exit_with_verdict(
    status["state"] != "finished",
    "one lost worker during its peer's restart destroyed the output",
    "the second copy was used",
)
