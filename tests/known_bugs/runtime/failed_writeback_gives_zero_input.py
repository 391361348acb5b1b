"""After a disk error, a running task reads zeros instead of its input, and its result is saved.

The worker unpacks a directory input, verifies it in the page cache and never syncs it. Its XFS is on a loop device
whose backing store is then full for a moment, so the writeback fails, and the pages leave memory before the task reads
them. The saved replica is intact. With --control, the disk does not fail.

Requires: mkfs.xfs /dev/loop-control
"""

import ctypes
import os
import subprocess
import time

from cluster_helper import IS_CONTROL, Cluster, enter_private_mount_namespace, exit_with_verdict, wait_until

SYNC_FILE_RANGE_WRITE = 2
LINE_COUNT = 300000


def write_back_and_evict(path):
    """Does for one file what the kernel does after 30 s and under memory pressure. Neither call consumes its error."""
    descriptor = os.open(path, os.O_RDONLY)
    ctypes.CDLL(None).sync_file_range(descriptor, ctypes.c_int64(0), ctypes.c_int64(0), SYNC_FILE_RANGE_WRITE)
    time.sleep(0.5)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    os.close(descriptor)


enter_private_mount_namespace()
with Cluster() as cluster:
    backing_directory = cluster.mount_tmpfs("backing", "440m")
    image_path, disk_directory = backing_directory / "image", cluster.directory / "disk"
    disk_directory.mkdir()
    # All blocks are allocated in the backing store, and then the free ones are discarded. So only data writes fail.
    subprocess.run(["truncate", "--size", "420M", image_path], check=True)
    subprocess.run(["mkfs.xfs", "-qK", image_path], check=True)
    subprocess.run(["fallocate", "--length", "420M", image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, disk_directory], check=True)
    cluster.mount_points.append(disk_directory)
    cluster.start_scheduler()
    cluster.start_worker("worker", "--directory", disk_directory / "worker", "default-limit")
    started_path, continue_path = cluster.directory / "started", cluster.directory / "continue"
    client = cluster.start_job(f"""
[tasks.index]
outputs = ["reference"]
command = "mkdir out/reference; seq {LINE_COUNT} > out/reference/lines"

[tasks.count]
inputs = ["index/reference"]
outputs = ["line_count"]
results = ["line_count"]
copy_inputs = true
command = '''
touch {started_path}; until [ -e {continue_path} ]; do sleep 0.1; done
wc -l < in/index/reference/lines > out/line_count
'''
""")
    wait_until(started_path.exists, 60, "the consumer's start")
    subprocess.run(["fstrim", disk_directory], check=True)
    time.sleep(2)  # XFS discards asynchronously.
    filler_path = backing_directory / "filler"
    if not IS_CONTROL:
        status = os.statvfs(backing_directory)
        subprocess.run(["fallocate", "--length", str(status.f_bavail * status.f_frsize), filler_path], check=True)
    for path in disk_directory.glob("worker/jobs/1/sandbox-*/work/in/index/reference/lines"):
        write_back_and_evict(path)
    filler_path.unlink(missing_ok=True)
    continue_path.touch()
    exit_code = client.wait(100)
    print(cluster.read_log("job"), cluster.run_command("events", "1").stdout)
    result_path = cluster.directory / "job-results/count/line_count"
    line_count = int(result_path.read_text()) if result_path.exists() else None
exit_with_verdict(
    exit_code == 0 and line_count != LINE_COUNT,
    f"run exited with {exit_code}, and the consumer read {line_count} of {LINE_COUNT} lines",
)
