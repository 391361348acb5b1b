"""After a disk error, zeros are saved in place of an output, with a valid checksum and exit code 0.

The worker's XFS is on a loop device whose backing store is full for a few seconds, like a thin-provisioned volume, so
the writeback of the task's file fails. Its pages then leave memory before the task ends. The worker checks for
writeback errors only on an output that it moves and that has more than 64 KiB. It does not on the files of a directory,
on a put, on the target of a link, or on a small file. With --control, the disk does not fail.

Requires: mkfs.xfs /dev/loop-control
"""

import ctypes
import errno
import os
import subprocess
import time

from cluster_helper import IS_CONTROL, Cluster, enter_private_mount_namespace, exit_with_verdict, wait_until

SYNC_FILE_RANGE_WRITE = 2
# By task: the line count, the path that it writes, and its last command.
TASKS = {
    "large_file": (300000, "out/data", "true"),
    "small_file": (8000, "out/data", "true"),
    "directory": (300000, "out/data/part", "true"),
    "put": (300000, "data", "handoff put data data"),
    "symbolic_link": (300000, "data", "ln -s ../data out/data"),
}


def write_back_and_evict(path):
    """Does for one file what the kernel does after 30 s and under memory pressure. Neither call consumes its error."""
    descriptor = os.open(path, os.O_RDONLY)
    ctypes.CDLL(None).sync_file_range(descriptor, ctypes.c_int64(0), ctypes.c_int64(0), SYNC_FILE_RANGE_WRITE)
    time.sleep(0.5)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    os.close(descriptor)


def fill_file_system(path):
    with open(path, "wb", buffering=0) as file:
        try:
            for _index in range(100_000):
                file.write(b"x" * 65536)
        except OSError as error:
            assert error.errno == errno.ENOSPC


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
    cluster.start_worker("worker", "--directory", disk_directory / "worker", "--cpus", len(TASKS), "default-limit")
    wait_command = f"until [ -e {cluster.directory}/{{}} ]; do sleep 0.1; done"
    job_text = ""
    for name, (line_count, path, last_command) in TASKS.items():
        job_text += f"""
[tasks.{name}]
outputs = ["data"]
results = ["data"]
command = '''
mkdir -p $(dirname {path}); echo $PWD/{path} > {cluster.directory}/{name}.path
{wait_command.format("write")}
seq {line_count} > {path}; touch {cluster.directory}/{name}.written
{wait_command.format("finish")}
{last_command}
'''
"""
    client = cluster.start_job(job_text)
    wait_until(lambda: len(list(cluster.directory.glob("*.path"))) == len(TASKS), 30, "the start of the tasks")
    time.sleep(6)  # The worker's own files get their blocks.
    subprocess.run(["sync", "--file-system", disk_directory], check=True)
    subprocess.run(["fstrim", disk_directory], check=True)
    time.sleep(2)  # XFS discards asynchronously.
    if not IS_CONTROL:
        fill_file_system(backing_directory / "filler")
    (cluster.directory / "write").touch()
    wait_until(lambda: len(list(cluster.directory.glob("*.written"))) == len(TASKS), 30, "the writes of the tasks")
    for name in TASKS:
        write_back_and_evict((cluster.directory / f"{name}.path").read_text().strip())
    (backing_directory / "filler").unlink(missing_ok=True)
    (cluster.directory / "finish").touch()
    exit_code = client.wait(120)
    print(cluster.read_log("job"), cluster.run_command("events", "1").stdout)
    wrong_names = []
    for name, (line_count, _, _) in TASKS.items():
        result_path = cluster.directory / "job-results" / name / ("data/part" if name == "directory" else "data")
        content = result_path.read_bytes() if result_path.exists() else None
        if content is not None and content != b"".join(b"%d\n" % number for number in range(1, line_count + 1)):
            wrong_names.append(name)
            print(f"{name}: {content.count(0)} of {len(content)} bytes are zero")
exit_with_verdict(bool(wrong_names), f"run exited with {exit_code}, and these results are wrong: {wrong_names}")
