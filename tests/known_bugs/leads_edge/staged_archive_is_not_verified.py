"""After a failed writeback of the downloaded archive, a directory result lacks files, and `run` exits with 0.

The results directory is on XFS on a loop device whose backing store is full for a few seconds, like a thin-provisioned
volume. A proxy delays the second half of the download, during which the pages of the first half are written back and
leave memory. The collector neither syncs the archive nor compares its checksum when it unpacks it, and takes the
zeros for the end of the archive. With --control, the disk does not fail. With --file, the result is a single file,
for which the collector reports the error.

Requires: mkfs.xfs /dev/loop-control
"""

import contextlib
import ctypes
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, Cluster, run_scenario, start_proxied_worker, wait_until

SYNC_FILE_RANGE_WRITE = 2
FILE_COUNT = 401
IS_FILE = "--file" in sys.argv
JOB = """
[tasks.call]
outputs = ["variants"]
results = ["variants"]
command = '''
mkdir variants
for index in $(seq -w %d); do head -c 30000 /dev/urandom > variants/$index.vcf; done
%s
until [ -e "%s" ]; do sleep 0.1; done
'''
"""


def write_back_and_evict(path, offset):
    """Does from `offset` on what the kernel does under memory pressure. Neither call consumes its error."""
    descriptor = os.open(path, os.O_RDONLY)
    ctypes.CDLL(None).sync_file_range(descriptor, ctypes.c_int64(offset), ctypes.c_int64(0), SYNC_FILE_RANGE_WRITE)
    time.sleep(0.5)
    os.posix_fadvise(descriptor, offset, 0, os.POSIX_FADV_DONTNEED)
    os.close(descriptor)


def fill_file_system(path):
    with contextlib.suppress(OSError), open(path, "wb", buffering=0) as file:
        for _ in range(100_000):
            file.write(b"x" * 65536)


def run_program(*arguments):
    subprocess.run(arguments, check=True)


def check_result():
    with Cluster(worker_count=0) as cluster, contextlib.ExitStack() as cleanup:
        backing_directory, disk_directory = cluster.directory / "backing", cluster.directory / "disk"
        image_path = backing_directory / "image"
        backing_directory.mkdir()
        disk_directory.mkdir()
        run_program("mount", "-t", "tmpfs", "-o", "size=340m", "handoff-test", backing_directory)
        cleanup.callback(run_program, "umount", "--lazy", backing_directory)
        # All blocks are allocated in the backing store, and then the free ones are discarded. So only data writes fail.
        run_program("truncate", "--size", "320M", image_path)
        run_program("mkfs.xfs", "-qK", image_path)
        run_program("fallocate", "--length", "320M", image_path)
        run_program("mount", "-o", "loop", image_path, disk_directory)
        cleanup.callback(run_program, "umount", "--lazy", disk_directory)

        proxy = start_proxied_worker(cluster, "worker-0", pause_after_bytes=4_000_000)
        cluster.wait_for_workers(1)
        last_command = "cat variants/* > out/variants" if IS_FILE else "mv variants out/"
        cluster.write_file("job.toml", JOB % (FILE_COUNT, last_command, cluster.directory / "gate"))
        run = cluster.start_process("run", "run", "job.toml", "--results", "disk/out")
        wait_until(lambda: "submitted job" in cluster.read_file("run.log"), "the job is submitted")
        time.sleep(1)
        run_program("sync", "--file-system", disk_directory)
        run_program("fstrim", disk_directory)
        time.sleep(2)  # XFS discards asynchronously.
        cluster.write_file("gate", "")

        def find_download(min_bytes):
            return [
                path
                for path in disk_directory.glob("out/.handoff/partial-*/[0-9]*")
                if path.stat().st_size >= min_bytes
            ]

        wait_until(lambda: find_download(3_000_000), "3 MB are downloaded")
        write_back_and_evict(find_download(0)[0], 0)
        if not IS_CONTROL:
            fill_file_system(backing_directory / "filler")
        proxy.pause_after_bytes = 8_000_000
        wait_until(lambda: find_download(7_000_000), "7 MB are downloaded")
        write_back_and_evict(find_download(0)[0], 0)
        (backing_directory / "filler").unlink(missing_ok=True)
        proxy.pause_after_bytes = None
        run.wait(60)
        print(cluster.read_file("run.log")[-600:])
        result_path = disk_directory / "out/call/variants"
        if run.returncode != 0:
            return None
        if IS_FILE:
            return (
                "run exited with 0, and the result has a range of zeros"
                if bytes(4096) in result_path.read_bytes()
                else None
            )
        paths = list(result_path.iterdir())
        damaged_count = sum(bytes(512) in path.read_bytes() for path in paths)
        if len(paths) != FILE_COUNT or damaged_count:
            return (
                f"run exited with 0 and job 1 is {cluster.get_job_state(1)}, but the result has {len(paths)} of "
                f"{FILE_COUNT} files, of which {damaged_count} have a range of zeros"
            )


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", "--propagation=private", sys.executable, *sys.argv, "--in-namespace"])
run_scenario(check_result)
