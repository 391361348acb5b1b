"""A task ran while its cell named an undelivered result of another step. Every resume keeps its empty output.

With --control, the cell names a file outside the results directory, which arrives after the first job.
"""

from scenario import IS_CONTROL, run_job, run_scenario

JOB = """
tables = ["samples.csv"]

[tasks.call]
for = ["sample"]
outputs = ["x"]
results = ["x"]
command = 'if [ -e "$panel" ]; then cat "$panel"; fi > out/x'

[tasks.panel]
outputs = ["x"]
results = ["x"]
command = 'sleep 2; echo sites > out/x'
"""


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    path = cluster.directory / ("panel" if IS_CONTROL else "results/panel/x")
    (cluster.directory / "samples.csv").write_text(f"sample,panel\nS1,{path}\n")
    run_job(cluster, JOB)
    if IS_CONTROL:
        path.write_text("sites\n")
    results = run_job(cluster, JOB, "--resume", "--rerun-env", "panel")
    if results["call/S1/x"] != "sites\n":
        return f"the resume exited with 0 and kept {results}"


run_scenario(show_bug)
