"""A resume keeps the results of an image file that has other bytes, but the same size and modification time.

Its version has only those two, and no job records a checksum of it. With --control, the file gets a new time.

Requires: apptainer
Duration: 8 s
"""

import os

from container_images import create_image_directory
from container_support import create_image_file, start_container_worker
from scenario import IS_CONTROL, make_task, read_tree, run_scenario

IMAGE_BYTES = 256 << 20  # The padding is sparse.


def show_bug(cluster):
    cluster.start_scheduler()
    start_container_worker(cluster, "worker")
    results = cluster.directory / "results"
    for index, label in enumerate(["AAAA", "CCCC"]):
        image = create_image_file(cluster, create_image_directory(cluster.directory / label, label))
        os.truncate(image, IMAGE_BYTES)
        os.utime(image, (0, 1_600_000_000 + index * IS_CONTROL))
        job = cluster.write_job([{"container": str(image), "external": {}}, make_task("t", "cat /label > out/x")])
        options = ["--results", results, "--resume", "--verify"]
        exit_code = cluster.run("run", job, *options, exit_code=None if index else 0).returncode
    if exit_code == 0 and read_tree(results) != {"t/x": "CCCC\n"}:
        return "--resume --verify exited with 0 and kept the result of the earlier image"


run_scenario(show_bug)
