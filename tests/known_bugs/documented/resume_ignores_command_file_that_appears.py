"""A resume keeps a result that was made before a file existed, if only the command names that file.

With --control, `env` names it.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    path = cluster.directory / "sites"
    tasks = [make_task("call", f"(cat {path} || echo none) > out/x", env={"SITES": str(path)} if IS_CONTROL else {})]
    run_job(cluster, tasks)
    path.write_text("sites\n")
    results = run_job(cluster, tasks, "--resume", "--rerun-env", f"SITES,{path}")
    if results != {"call/x": "sites\n"}:
        return f"the resume exited with 0 and kept {results}"


run_scenario(show_bug)
