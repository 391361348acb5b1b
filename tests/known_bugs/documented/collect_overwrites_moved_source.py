"""`collect --overwrite` replaces a [files] source of its own job, if the project was renamed after the submit.

With --control, the project keeps its name.
"""

from scenario import IS_CONTROL, make_task, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    project = cluster.directory / "project"
    (project / "trim").mkdir(parents=True)
    (project / "trim/x").write_text("raw reads")
    task = make_task("trim", "head -c 3 in/files/reads > out/x", "files/reads")
    job_id = cluster.submit([{"name": "job", "files": {"reads": str(project / "trim/x")}}, task])
    if not IS_CONTROL:
        project = project.rename(cluster.directory / "renamed")
    cluster.run("collect", job_id, "--results", project, "--overwrite", exit_code=None)
    if (project / "trim/x").read_text() != "raw reads":
        return "the result has replaced the job's input file"


run_scenario(show_bug)
