"""A job that fits fails for space, because another job waits for a larger or a GPU worker.

Promise: A job whose peak fits one disk with exact `disk` hints must not fail for space; several such jobs take turns.
One worker has --disk-limit 100MB. Job 1 writes 60 MB, and its second task needs a GPU worker that joins 25 s later.
Job 2 writes 60 MB too and needs no GPU. Job 2 must wait for its turn.
With --control, the second task of job 1 needs no GPU, and sleeps for 25 s instead.
"""

import contextlib
import subprocess
import sys

from cluster import Cluster, wait_until

is_control = "--control" in sys.argv
JOB_TEXT = """
[tasks.make]
outputs = ["o"]
disk = "60MB"
command = "head -c 60000000 /dev/zero > out/o"

[tasks.count]
inputs = ["make/o"]
outputs = ["n"]
results = ["n"]
disk = "1KB"
{extra_key}
command = "sleep {sleep_seconds}; wc -c < in/make/o > out/n"
"""

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("cpu", "--cpus", 2, "--disk-limit", "100MB")
    cluster.wait_for_workers("cpu")
    first_path = cluster.write_file(
        "first.toml",
        JOB_TEXT.format(
            extra_key="" if is_control else "resources = { gpu = 1 }", sleep_seconds=25 if is_control else 0
        ),
    )
    second_path = cluster.write_file("second.toml", JOB_TEXT.format(extra_key="", sleep_seconds=0))
    first_client = cluster.start_process("first", "run", first_path, "--results", "first_results")
    wait_until(lambda: cluster.get_task_states(1).get("make") == "finished", 30, "task make of job 1")
    second_client = cluster.start_process("second", "run", second_path, "--results", "second_results")
    with contextlib.suppress(subprocess.TimeoutExpired):
        second_client.wait(25)
    cluster.start_worker("gpu", "--cpus", 2, "--disk-limit", "100MB", "--resource", "gpu=1")
    exit_codes = [first_client.wait(60), second_client.wait(60)]
    print(cluster.read_log("second"))

if exit_codes != [0, 0]:
    print(f"BUG: expected both jobs to finish, got exit_codes={exit_codes}")
    sys.exit(1)
print("OK: both jobs finished")
