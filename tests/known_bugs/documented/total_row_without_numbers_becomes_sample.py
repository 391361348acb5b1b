"""A sheet's last row `Total,NA,NA` or `Total,#DIV/0!,#N/A` becomes a sample.

With --control, the row has a number.
"""

from scenario import IS_CONTROL, read_tree, run_scenario

JOB = """
tables = ["samples.csv"]

[tasks.align]
for = ["sample"]
outputs = ["x"]
results = ["x"]
command = "touch out/x"
"""


def show_bug(cluster):
    accepted_rows = []
    for index, row in enumerate(["Total,NA,3"] if IS_CONTROL else ["Total,NA,NA", "Total,#DIV/0!,#N/A"]):
        (cluster.directory / "samples.csv").write_text(f"sample,reads,lanes\nA,5,1\nB,7,2\n{row}\n")
        results = cluster.directory / f"results-{index}"
        process = cluster.run("run", cluster.write_job(JOB), "--results", results, "--local", 1, exit_code=None)
        if process.returncode == 0 and "align/Total/x" in read_tree(results):
            accepted_rows.append(row)
    return accepted_rows and f"the rows {accepted_rows} were processed as samples, with exit code 0"


run_scenario(show_bug)
