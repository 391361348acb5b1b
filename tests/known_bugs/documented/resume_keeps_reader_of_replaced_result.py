"""A resume reruns `index`, keeps the result of a step that reads /results/index/x by its path, and exits with 0.

With --control, an earlier resume with --only has replaced that result.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    path = cluster.directory / "results/index/x"
    for version in ("hg19", "hg38.p14"):
        job = [
            make_task("index", f"echo {version} > out/x", array="index"),
            make_task("align", f"cat {path} > out/x", array="align"),
        ]
        if IS_CONTROL or not path.exists():
            run_job(cluster, job, "--resume", "--only", "index")
        results = run_job(cluster, job, "--resume", "--rerun-env", path)
    if results["align/x"] != results["index/x"]:
        return f"the resume exited with 0 and left {results}"


run_scenario(show_bug)
