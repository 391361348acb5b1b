"""A task whose inputs fit on no disk fails the whole job instead of failing alone.

Promise: A task whose inputs and outputs fit on no disk must fail alone.
Three workers have --disk-limit 100MB. Ten tasks `gather` each read 4 x 30 MB, which fits on no disk. Task `report` has
their outputs as optional inputs, and task `other` is independent of them. Both must finish and deliver their results.
With --control, the tasks `gather` read one input and write 120 MB instead, so they fit on no disk either.
"""

import sys

from cluster import Cluster

is_control = "--control" in sys.argv
WORKER_NAMES = ["w0", "w1", "w2"]

with Cluster() as cluster:
    cluster.start_scheduler()
    for name in WORKER_NAMES:
        cluster.start_worker(name, "--cpus", 2, "--disk-limit", "100MB")
    cluster.wait_for_workers(*WORKER_NAMES)
    gather_input = "make[part=0]/o" if is_control else "make/o"
    gather_command = "head -c 120000000 /dev/zero > out/o" if is_control else "cat in/make/*/o | wc -c > out/o"
    job_path = cluster.write_file(
        "job.toml",
        f"""
[axes]
part = 4
region = 10

[tasks.make]
for = ["part"]
outputs = ["o"]
command = "head -c 30000000 /dev/zero > out/o"

[tasks.gather]
for = ["region"]
inputs = ["{gather_input}"]
outputs = ["o"]
command = "{gather_command}"

[tasks.report]
optional_inputs = ["gather/o"]
outputs = ["o"]
results = ["o"]
command = "wc -l < $HANDOFF_INPUTS > out/o"

[tasks.other]
outputs = ["o"]
results = ["o"]
disk = "45MB"
command = "head -c 45000000 /dev/zero > out/o"
""",
    )
    cluster.run_command("run", job_path, "--results", "results", timeout_seconds=170)
    print("\n".join(cluster.query_json("status", 1)["errors"][:2]))
    states = {name: cluster.get_task_states(1)[name] for name in ["gather/0", "report", "other"]}

if states != {"gather/0": "failed", "report": "finished", "other": "finished"}:
    print(f"BUG: expected the tasks gather to fail alone, got states={states}")
    sys.exit(1)
print("OK: the tasks gather failed alone")
