"""A report reads a kept result that has a single optional input together with a new one that lacks that sample.

With --control, the kept result has two optional inputs.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    job = []
    for sample in "ab":
        (cluster.directory / sample).write_text(f"{sample}\n")
        job.append(make_task(sample, f"(cd '{cluster.directory}'; cat {sample}) > out/x", results=[]))
        job += [make_task(step + sample, "cat in/*/x > out/x", f"{sample}/x", results=[]) for step in "12"]
    required_inputs, optional_inputs = ([], ["1a/x", "1b/x"]) if IS_CONTROL else (["1b/x"], ["1a/x"])
    job += [
        make_task("counts", "sort in/*/x > out/x", *required_inputs, optional_inputs=optional_inputs),
        make_task("depths", "sort in/*/x > out/x", optional_inputs=["2a/x", "2b/x"]),
        make_task("report", "paste in/counts/x in/depths/x > out/x", "counts/x", "depths/x"),
    ]
    run_job(cluster, job)
    for path in ("a", "results/depths/x", "results/report/x"):
        (cluster.directory / path).unlink()
    results = run_job(cluster, job, "--resume", exit_code=1)
    if "report/x" in results:
        return f"the report pairs the rows of different samples: {results}"


run_scenario(show_bug)
