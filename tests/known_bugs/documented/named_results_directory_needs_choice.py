"""A resume asks for a choice after the user has put a note into the results directory, if a cell names that directory.

With --control, the note is outside it.
"""

from scenario import IS_CONTROL, run_job, run_scenario

JOB = """
tables = ["samples.csv"]

[tasks.align]
for = ["sample"]
outputs = ["x"]
results = ["x"]
command = "touch out/x"
"""


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    results = cluster.directory / "results"
    (cluster.directory / "samples.csv").write_text(f"sample,destination\nS1,{results}\n")
    run_job(cluster, JOB)
    ((cluster.directory if IS_CONTROL else results) / "notes.txt").write_text("first batch\n")
    resume = cluster.run("run", cluster.write_job(JOB), "--results", results, "--resume", exit_code=None)
    if resume.returncode != 0:
        return resume.stderr


run_scenario(show_bug)
