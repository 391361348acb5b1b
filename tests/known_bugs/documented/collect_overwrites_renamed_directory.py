"""`collect --overwrite` replaces a file in an input directory of its job that was itself renamed to a result's parent.

With --control, the directory keeps its name, and only its parent is renamed.
"""

from scenario import IS_CONTROL, make_task, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    source = cluster.directory / "project" / ("count" if IS_CONTROL else "reads")
    source.mkdir(parents=True)
    (source / "x").write_text("reads\n")
    job_id = cluster.submit([{"files": {"reads": str(source)}}, make_task("count", "echo 1 > out/x", "files/reads")])
    source.rename(source.with_name("count"))
    results = source.parent.rename(cluster.directory / "results")
    cluster.run("collect", job_id, "--results", results, "--overwrite", exit_code=None)
    if (text := (results / "count/x").read_text()) != "reads\n":
        return f"the result {text!r} has replaced a file of the input directory"


run_scenario(show_bug)
