"""A report reads a kept result that gathers two steps per sample together with a new one that lacks a sample.

With --control, the kept result gathers one step.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    job = []
    for sample in "ab":
        (cluster.directory / sample).write_text(f"{sample}\n")
        job.append(make_task(sample, f"(cd '{cluster.directory}'; cat {sample}) > out/x", results=[]))
        job += [make_task(step + sample, "cat in/*/x > out/x", f"{sample}/x", results=[]) for step in "123"]
    for name, steps in {"counts": "1" if IS_CONTROL else "12", "depths": "3"}.items():
        inputs = [f"{step}{sample}/x" for step in steps for sample in "ab"]
        job.append(make_task(name, "sort -u in/*/x > out/x", optional_inputs=inputs))
    job.append(make_task("report", "paste in/counts/x in/depths/x > out/x", "counts/x", "depths/x"))
    run_job(cluster, job)
    for path in ("a", "results/depths/x", "results/report/x"):
        (cluster.directory / path).unlink()
    results = run_job(cluster, job, "--resume", exit_code=1)
    if "report/x" in results:
        return f"the report pairs the rows of different samples: {results}"


run_scenario(show_bug)
