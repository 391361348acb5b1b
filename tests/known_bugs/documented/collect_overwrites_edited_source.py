"""`collect --overwrite` replaces an input file of its job that was both edited and renamed to a result path.

With --control, the file is only renamed.
"""

from scenario import IS_CONTROL, make_task, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    source, results = cluster.directory / "reads", cluster.directory / "results"
    source.write_text("reads\n")
    job_id = cluster.submit([{"files": {"reads": str(source)}}, make_task("count", "echo 1 > out/x", "files/reads")])
    (results / "count").mkdir(parents=True)
    source = source.rename(results / "count/x")
    if not IS_CONTROL:
        source.write_text("reads, edited\n")
    cluster.run("collect", job_id, "--results", results, "--overwrite", exit_code=None)
    if not source.read_text().startswith("reads"):
        return f"the result {source.read_text()!r} has replaced the input file"


run_scenario(show_bug)
