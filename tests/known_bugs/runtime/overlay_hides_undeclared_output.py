"""Behind an overlay, an undeclared chunk in out/ is dropped without an error.

The task moves an input directory with four chunks to out/chunks, and declares three. It needs a root worker with
overlays. With --control, the task has copy_inputs = true, and fails as documented.
"""

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("worker")
    client = cluster.run_job(f"""
[axes]
chunk = 3

[tasks.split]
outputs = ["chunks"]
command = "mkdir out/chunks; seq 400000 | split -l 100000 -d -a 1 --additional-suffix=.fq - out/chunks/"

[tasks.scatter]
inputs = ["split/chunks"]
outputs = ["chunks/{{chunk}}.fq"]
copy_inputs = {"true" if IS_CONTROL else "false"}
command = "mv in/split/chunks out/"

[tasks.count]
inputs = ["scatter/*"]
outputs = ["line_count"]
results = ["line_count"]
command = "cat in/scatter/chunks/*.fq | wc -l > out/line_count"
""")
    print(cluster.read_log("worker"), client.stderr)
    result_path = cluster.directory / "job-results/count/line_count"
    line_count = int(result_path.read_text()) if result_path.exists() else None
exit_with_verdict(
    client.returncode == 0 and line_count != 400000,
    f"run exited with {client.returncode}, and the consumer read {line_count} of 400000 lines",
)
