"""A worker finishes syncing the outputs of a cancelled job before it deletes them.

Four tasks write 25 MB each to a disk that writes 2 MB/s, and the job is cancelled once they have exited. With
--control, it is cancelled while they still run, with the same files on the same disk.

Requires: /dev/fuse /dev/loop-control mkfs.ext4
Duration: 40 s
"""

import time

from fuse_disk import FaultyDisk
from scenario import (
    IS_CONTROL,
    MEGABYTE,
    enter_mount_namespace,
    exit_stack,
    holds_within,
    make_task,
    run_scenario,
    wait_until,
)

SIZE_BYTES = 25 * MEGABYTE
TASK_COUNT = 4


def show_bug(cluster):
    enter_mount_namespace()
    disk = FaultyDisk(cluster.directory / "storage", 600 * MEGABYTE)
    exit_stack.callback(disk.close)
    cluster.start_scheduler()
    (disk.mount_point / "worker").mkdir()
    (cluster.directory / "worker").symlink_to(disk.mount_point / "worker")
    worker = cluster.start_worker(name="worker", cpus=TASK_COUNT)
    disk.set_rate(2 * MEGABYTE)
    command = f"head -c {SIZE_BYTES} /dev/zero > out/x; touch {cluster.directory}/written-$$"
    command += "; sleep 600" if IS_CONTROL else ""
    job_id = cluster.submit([make_task(f"t{index}", command, disk="30M") for index in range(TASK_COUNT)])
    wait_until(lambda: len(list(cluster.directory.glob("written-*"))) == TASK_COUNT, "the outputs are written")
    time.sleep(1)
    cluster.run("cancel", job_id)
    if holds_within(lambda: not worker.list_job_entries(), 31):
        return None
    replica_count, state = len(worker.list_replicas(SIZE_BYTES)), cluster.get_json("workers")[0]["state"]
    disk.set_rate(10**12)
    return f"31 s after the cancel, the {state} worker had replica_count={replica_count}"


run_scenario(show_bug)
