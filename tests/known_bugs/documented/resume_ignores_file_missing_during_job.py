"""A resume keeps a result that was made while its file was missing, if the file was unchanged at both submits.

With --control, the file is missing at a submit too.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    path, archived_path = cluster.directory / "sites", cluster.directory / "archived"
    path.write_text("sites\n")
    task = make_task("call", 'if [ -e "$SITES" ]; then cat "$SITES"; fi > out/x', env={"SITES": str(path)})
    results = cluster.directory / "results"
    if IS_CONTROL:
        path.rename(archived_path)
    job_id = cluster.run("submit", cluster.write_job([task])).stdout.strip()
    if not IS_CONTROL:
        path.rename(archived_path)
    cluster.start_worker()
    cluster.run("collect", job_id, "--results", results)
    archived_path.rename(path)
    tree = run_job(cluster, [task], "--resume", "--rerun-env", "SITES")
    if tree != {"call/x": "sites\n"}:
        return f"the resume exited with 0 and kept {tree}"


run_scenario(show_bug)
