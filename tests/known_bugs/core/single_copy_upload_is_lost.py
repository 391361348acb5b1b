"""`submit` accepts a `[files]` upload with one copy, without a warning, and one lost worker then fails its readers.

Only one of two workers has the space for the file. With --control, a third worker has it too.

Duration: 10 s
"""

import os
import time

from scenario import IS_CONTROL, MEGABYTE, destroy_worker, get_objects, read_tree, run_scenario

JOB = """
files.reference = "reference.fa"
[tasks.count]
inputs = ["files/reference"]
outputs = ["x"]
results = ["x"]
resources = { reader = 1 }
command = "wc -c < in/files/reference > out/x"
"""


def show_bug(cluster):
    results = cluster.directory / "results"
    (cluster.directory / "reference.fa").write_bytes(os.urandom(30 * MEGABYTE))
    cluster.start_scheduler("--lease=2s", "--missing-input-timeout=2s")
    cluster.start_worker("--disk-limit=100M", name="large")
    cluster.start_worker("--disk-limit=20M", name="small")
    if IS_CONTROL:
        cluster.start_worker(name="third")
    job_id = cluster.submit(JOB)
    time.sleep(4)
    holders = get_objects(cluster, job_id)["files/reference"]["holders"]
    destroy_worker(cluster, "large")
    cluster.start_worker("--resource=reader=1", name="large")  # A new directory replaces the lost one.
    cluster.run("collect", job_id, "--results", results, exit_code=None)
    if read_tree(results) != {"count/x": f"{30 * MEGABYTE}\n"}:
        return f"the upload had holders={holders}; after one loss errors={cluster.get_status(job_id)['errors']}"


run_scenario(show_bug)
