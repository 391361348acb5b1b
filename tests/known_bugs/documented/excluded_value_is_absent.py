"""`where = "status!=bad"` only warns if the sheet calls those samples `failed`, and they are processed.

With --control, the condition has the sheet's word.
"""

from scenario import IS_CONTROL, read_tree, run_scenario


def show_bug(cluster):
    (cluster.directory / "samples.csv").write_text("sample,status\nA,passed\nB,failed\n")
    job = f"""
        tables = ["samples.csv"]
        [tasks.align]
        for = ["sample"]
        where = "status!={"failed" if IS_CONTROL else "bad"}"
        outputs = ["x"]
        results = ["x"]
        command = "touch out/x"
    """
    results = cluster.directory / "results"
    process = cluster.run("run", cluster.write_job(job), "--results", results, "--local", 1, exit_code=None)
    if process.returncode == 0 and "align/B/x" in read_tree(results):
        return "the failed sample was processed, with exit code 0"


run_scenario(show_bug)
