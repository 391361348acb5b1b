"""`collect --overwrite` replaces a [files] source of its own job, if that was submitted without --results.

With --control, the source lies elsewhere.
"""

from scenario import IS_CONTROL, make_task, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    source = cluster.directory / ("data" if IS_CONTROL else "results") / "trim/x"
    source.parent.mkdir(parents=True)
    source.write_text("raw reads")
    task = make_task("trim", "head -c 3 in/files/reads > out/x", "files/reads")
    job_id = cluster.submit([{"name": "job", "files": {"reads": str(source)}}, task])
    cluster.run("collect", job_id, "--results", cluster.directory / "results", "--overwrite", exit_code=None)
    if source.read_text() != "raw reads":
        return "the result has replaced the job's input file"


run_scenario(show_bug)
