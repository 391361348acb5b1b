"""--resume keeps a stale result after a change in a directory of `env` that has over 10,000 entries.

With --control, the directory has 100 entries.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    directory = cluster.directory / "data"
    (directory / "z/z").mkdir(parents=True)
    for index in range(100 if IS_CONTROL else 10_100):
        (directory / f"file-{index}").touch()
    (directory / "z/z/reads").write_text("old")
    job = [make_task("copy", 'cp "$DATA/z/z/reads" out/x', env={"DATA": str(directory)})]
    run_job(cluster, job)
    (directory / "z/z/reads").write_text("resequenced")
    if run_job(cluster, job, "--resume", "--rerun-env", "DATA") != {"copy/x": "resequenced"}:
        return "the resume exited with 0 and kept the stale result"


run_scenario(show_bug)
