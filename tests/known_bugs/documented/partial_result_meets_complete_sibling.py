"""In a resume, a task reads a kept result of two samples together with a new one that lacks one of them.

With --control, both results are made again.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    job = []
    for sample in "ab":
        (cluster.directory / sample).write_text(f"{sample}\n")
        job.append(make_task(sample, f"cd '{cluster.directory}'; cat {sample} > \"$OLDPWD/out/x\"", results=[]))
    job += [make_task(name, "cat in/*/x > out/x", optional_inputs=["a/x", "b/x"]) for name in ("counts", "depths")]
    job.append(make_task("report", "paste in/counts/x in/depths/x > out/x", "counts/x", "depths/x"))
    run_job(cluster, job)
    (cluster.directory / "a").unlink()
    for name in ["depths", "report", *(["counts"] if IS_CONTROL else [])]:
        (cluster.directory / "results" / name / "x").unlink()
    results = run_job(cluster, job, "--resume", exit_code=1)
    if results.get("report/x", "b\tb\n") != "b\tb\n":
        return f"the report pairs the rows of different samples: {results}"


run_scenario(show_bug)
