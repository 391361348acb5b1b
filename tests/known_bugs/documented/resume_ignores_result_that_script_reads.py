"""A script read a cell that named an undelivered result of its own row. Every resume keeps its empty output.

With --control, the command itself expands the column.
"""

from scenario import IS_CONTROL, run_job, run_scenario

JOB = """
tables = ["samples.csv"]

[tasks.call]
for = ["sample"]
outputs = ["x"]
results = ["x"]
command = 'COMMAND > out/x'

[tasks.panel]
for = ["sample"]
outputs = ["x"]
results = ["x"]
command = '(cd DIRECTORY; until [ -e results/call/S1/x ]; do sleep 0.02; done); echo sites > out/x'
"""
READ_PANEL = 'if [ -e "$panel" ]; then cat "$panel"; fi'


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    directory = cluster.directory
    (directory / "call.sh").write_text(READ_PANEL)
    (directory / "samples.csv").write_text(f"sample,panel\nS1,{directory}/results/panel/S1/x\n")
    command = READ_PANEL if IS_CONTROL else f"sh {directory}/call.sh"
    job = JOB.replace("COMMAND", command).replace("DIRECTORY", str(directory))
    run_job(cluster, job)
    results = run_job(cluster, job, "--resume", "--rerun-env", "panel")
    if results["call/S1/x"] != "sites\n":
        return f"the resume exited with 0 and kept {results}"


run_scenario(show_bug)
