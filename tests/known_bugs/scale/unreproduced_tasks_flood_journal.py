"""A resume in which N tasks do not reproduce their outputs writes journal bytes that grow with N squared.

A job has N `align` tasks whose outputs differ from run to run, and a report on them. The user adds a step that reads
those outputs, and resumes. Each `align` task reruns and fails as unreproduced. Its fingerprint joins a list in
JobTotals, and every turn journals the whole JobTotals again. With --control, the outputs are reproducible.

Duration: 20 s
"""

from scale_support import get_metric, start_cluster_in_memory
from scenario import IS_CONTROL, run_scenario

TASK_COUNT = 2000
MAX_BYTES_PER_TASK = 1000
JOB = f"""
axes.sample = {TASK_COUNT}

[tasks.align]
for = ["sample"]
outputs = ["bam"]
command = "echo {"1" if IS_CONTROL else "$HANDOFF_JOB_ID"} > out/bam"

[tasks.report]
inputs = ["align/bam"]
outputs = ["report"]
results = ["report"]
command = ["touch", "out/report"]
"""
NEW_STEP = """
[tasks.coverage]
inputs = ["align/bam"]
outputs = ["coverage"]
results = ["coverage"]
command = ["touch", "out/coverage"]
"""


def show_bug(cluster):
    start_cluster_in_memory(cluster)
    options = ["--results", cluster.directory / "results"]
    cluster.run("run", cluster.write_job(JOB), *options, timeout=150)
    first_bytes = get_metric(cluster, "handoff_journal_bytes_total")
    cluster.run("run", cluster.write_job(JOB + NEW_STEP), *options, "--resume", exit_code=None, timeout=200)
    size_bytes = get_metric(cluster, "handoff_journal_bytes_total") - first_bytes
    if size_bytes > MAX_BYTES_PER_TASK * TASK_COUNT:
        return f"the first run of {TASK_COUNT} tasks journaled {first_bytes:.0f} bytes, and the resume {size_bytes:.0f}"


run_scenario(show_bug)
