"""With a results URL, the receipts of a job take (results x intermediate tasks) x 16 bytes.

N tasks without results feed one task, whose output N tasks with results read, as in joint calling. Each receipt repeats
the digests of all ancestors that have no receipt of their own, which here are all N + 1. With --control, the job has a
results directory.

Duration: 15 s
"""

import subprocess

from scale_support import start_cluster_in_memory
from scenario import IS_CONTROL, mount_privately, run_scenario

TASK_COUNT = 600
MAX_BYTES_PER_RESULT = 4096
JOB = f"""
axes.sample = {TASK_COUNT}
axes.region = {TASK_COUNT}

[tasks.call]
for = ["sample"]
outputs = ["vcf"]
command = ["touch", "out/vcf"]

[tasks.model]
inputs = ["call/vcf"]
outputs = ["model"]
command = ["touch", "out/model"]

[tasks.filter]
for = ["region"]
inputs = ["model/model"]
outputs = ["vcf"]
results = ["vcf"]
command = ["touch", "out/vcf"]
"""


def show_bug(cluster):
    start_cluster_in_memory(cluster)
    results = cluster.directory / "results"
    results.mkdir()
    mount_privately("--types", "tmpfs", "tmpfs", results)
    job_id = cluster.submit(JOB, "--results", results if IS_CONTROL else f"file://{results}")
    cluster.run("wait", job_id, timeout=280)
    size_bytes = int(subprocess.run(["du", "-sb", results / ".handoff"], capture_output=True).stdout.split()[0])
    if size_bytes > MAX_BYTES_PER_RESULT * TASK_COUNT:
        return f"{TASK_COUNT} empty results have {size_bytes // TASK_COUNT} bytes each in .handoff"


run_scenario(show_bug)
