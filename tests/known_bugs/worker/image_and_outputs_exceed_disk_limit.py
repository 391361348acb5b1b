"""A worker exceeds `--disk-limit` for as long as a container task runs, because the task's own image is not counted.

The limit is 60 MiB, the unpacked image has about 30 MiB, and the task writes 45 MiB with an exact `disk` hint. With
--control, the task writes 15 MiB.

Requires: apptainer mksquashfs
Duration: 15 s
"""

import os
import subprocess

from container_images import create_image_directory
from container_support import start_container_worker
from object_store import SERVER_DIRECTORY
from scenario import IS_CONTROL, MEBIBYTE, holds_within, run_scenario

LIMIT_MIB = 60
OUTPUT_MIB = 15 if IS_CONTROL else 45


def measure_mib(worker):
    paths = [worker.directory / "jobs", worker.directory / "images"]
    lines = subprocess.run(["du", "-sck", *paths], capture_output=True, text=True).stdout.splitlines()
    return int(lines[-1].split()[0]) // 1024


def show_bug(cluster):
    image = create_image_directory(cluster.directory / "image", "image", ["head"])
    (image / "gates").mkdir()
    (image / "database").write_bytes(os.urandom(25 * MEBIBYTE))
    options = ["-quiet", "-no-progress", "-noD", "-processors", "1"]
    subprocess.run([SERVER_DIRECTORY / "bin/mksquashfs", image, cluster.directory / "image.sqfs", *options], check=True)
    cluster.start_scheduler()
    worker = start_container_worker(cluster, "worker", f"--disk-limit={LIMIT_MIB}M")
    command = f"head -c {OUTPUT_MIB}M /dev/zero > out/o; touch /gates/written; sleep 600"
    keys = f"container = 'image.sqfs'\noutputs = ['o']\ndisk = '{OUTPUT_MIB + 1}M'\ncommand = '{command}'\n"
    cluster.submit(f"[tasks.call]\n{keys}")
    holds_within((cluster.directory / "gates/written").exists, 30)
    if not holds_within(lambda: measure_mib(worker) <= LIMIT_MIB, 10):
        return f"the worker has stored {measure_mib(worker)} MiB for 10 s with --disk-limit={LIMIT_MIB}M"


run_scenario(show_bug)
