"""A sheet's `Total` row becomes a sample if it is not the sum of the rows above and an unknown label follows it.

With --control, it is their sum.
"""

from scenario import IS_CONTROL, read_tree, run_scenario


def show_bug(cluster):
    rows = ["sample,reads", "A,5", "B,7", f"Total,{12 if IS_CONTROL else 99}", "Skewness,0.2"]
    (cluster.directory / "samples.csv").write_text("\n".join(rows) + "\n")
    job = """
        tables = ["samples.csv"]
        [tasks.align]
        for = ["sample"]
        outputs = ["x"]
        results = ["x"]
        command = "touch out/x"
    """
    results = cluster.directory / "results"
    process = cluster.run("run", cluster.write_job(job), "--results", results, "--local", 1, exit_code=None)
    if process.returncode == 0 and "align/Total/x" in read_tree(results):
        return "the row Total was processed as a sample, with exit code 0"


run_scenario(show_bug)
