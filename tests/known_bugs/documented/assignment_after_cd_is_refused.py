"""`cd in && sample=$(ls); echo $sample` is refused if `sample` is a column that `columns` leaves out.

With --control, a semicolon follows `cd in`.
"""

from scenario import IS_CONTROL, run_scenario

JOB = """
tables = ["samples.csv"]

[tasks.list]
for = ["lane"]
columns = []
command = 'cd in SEPARATOR sample=$(ls); echo $sample'
"""


def show_bug(cluster):
    (cluster.directory / "samples.csv").write_text("lane,sample\n1,S1\n")
    job = cluster.write_job(JOB.replace("SEPARATOR", ";" if IS_CONTROL else "&&"))
    process = cluster.run("validate", job, exit_code=None)
    if process.returncode != 0:
        return f"the job is refused: {process.stderr}"


run_scenario(show_bug)
