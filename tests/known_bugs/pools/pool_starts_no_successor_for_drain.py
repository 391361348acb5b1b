"""A preempted worker of a pool gets no successor although its files fit nowhere else, so they are lost at its end.

Two of four possible workers hold files of 1.5 disks. The pool leaves the files of a draining worker out of its need,
and the one disk that remains never counts as more than one worker. With --control, no worker is preempted.

Duration: 50 s
"""

import os
import time

from pool_support import make_pool_command, start_pool
from scenario import IS_CONTROL, holds_within, list_worker_states, run_scenario

TASK_COUNT = 4
OUTPUT_COUNT = 6
OUTPUT_BYTES = 4 << 20
GRACE_SECONDS = 30


def show_bug(cluster):
    cluster.start_scheduler()
    directory = cluster.directory
    # As in the Slurm script, each worker reads its time limits from a pipe.
    options = ["--cpus", 1, "--disk-limit", "64MiB", "--time-limit", "8h", "--drain-timeout", "4s"]
    command = make_pool_command(cluster, *options, "--follow-time-limit")
    command[-1] = f'pipe={directory}/limit-${{HANDOFF_ALLOCATION##*/}}; mkfifo "$pipe"; {command[-1]} <> "$pipe"'
    start_pool(cluster, "pool", 4, command)
    names = [f"o{index}" for index in range(OUTPUT_COUNT)]
    # The tasks wait for each other, so that each worker gets one.
    task_command = (
        f"touch {directory}/started-$HANDOFF_TASK_NAME; "
        f"until [ $(ls {directory}/started-* | wc -l) = {TASK_COUNT} ]; do sleep 0.02; done; "
        f"for name in {' '.join(names)}; do head -c {OUTPUT_BYTES} /dev/urandom > out/$name; done"
    )
    task = {"command": task_command, "outputs": names, "results": names, "disk": OUTPUT_COUNT * OUTPUT_BYTES}
    # Without a collector, the results stay on the workers, as would the outputs of a held job.
    job_id = cluster.submit([{"name": f"t{index}", **task} for index in range(TASK_COUNT)])
    if not holds_within(lambda: cluster.get_status(job_id)["state"] == "collecting", 60):
        return print("the pool has not started one worker per task")

    if not holds_within(lambda: list_worker_states(cluster).count("active") == 2, 60):
        return print("the pool has not shrunk to two workers")
    holds_within(lambda: "draining" not in list_worker_states(cluster), 30)
    if not IS_CONTROL:
        name = next(row["name"] for row in cluster.get_json("workers") if row["state"] == "active")
        os.write(os.open(directory / f"limit-{name}", os.O_RDWR), f"{GRACE_SECONDS}s drain\n".encode())
    time.sleep(GRACE_SECONDS - 5)
    workers = [(row["state"], row["bytes_stored"] >> 20) for row in cluster.get_json("workers")]
    time.sleep(10)
    rerun_count = cluster.get_status(job_id)["rerun_count"]
    message = f"states and stored MiB 5 s before the end of the grace time: {workers}; rerun_count={rerun_count}"
    if rerun_count > 0:
        return message


run_scenario(show_bug)
