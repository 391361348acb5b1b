"""A resume keeps a result that was made while the file in its `env` was missing, after that file arrives.

With --control, the file exists at the first run too.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    path = cluster.directory / "sites"
    task = make_task("call", 'if [ -e "$SITES" ]; then cat "$SITES"; fi > out/x', env={"SITES": str(path)})
    if IS_CONTROL:
        path.write_text("old\n")
    run_job(cluster, [task])
    path.write_text("sites\n")
    results = run_job(cluster, [task], "--resume", "--rerun-env", "SITES")
    if results != {"call/x": "sites\n"}:
        return f"the resume exited with 0 and kept {results}"


run_scenario(show_bug)
