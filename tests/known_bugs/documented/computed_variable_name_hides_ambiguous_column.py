"""A command that computes the name of a column's variable succeeds without a value if the task's rows disagree on it.

Only a literal name counts as a use. With --control, the lookup has one, and the job is refused.

Duration: 3 s
"""

from scenario import IS_CONTROL, read_tree, run_scenario

JOB = """
tables = ["{sheet}"]
[tasks.call]
for = "sample"
outputs = "x"
results = "x"
command = '''awk 'BEGIN {{ name = "sex"; print ENVIRON[{key}] }}' > out/x'''
"""


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    sheet, results = cluster.directory / "samples.csv", cluster.directory / "results"
    sheet.write_text("sample,lane,sex\nS1,1,XX\nS1,2,XY\nS2,1,XX\n")
    job = cluster.write_job(JOB.format(sheet=sheet, key='"sex"' if IS_CONTROL else "name"))
    run = cluster.run("run", job, "--results", results, exit_code=None)
    if run.returncode == 0:
        return f"the rows of S1 disagree on sex, but the job has succeeded with {read_tree(results)}"
    assert "sex" in run.stderr, run.stderr


run_scenario(show_bug)
