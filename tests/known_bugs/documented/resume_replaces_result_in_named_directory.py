"""A resume replaces an unmodified result that its changed task now reads through a directory in `env`.

With --control, `env` names the file, which is refused.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    first_results = run_job(cluster, [make_task("variants", r"printf 'v1 PASS\nv2 LowQual\n' > out/x")])
    directory = cluster.directory / "results/variants"
    path, suffix = (directory / "x", "") if IS_CONTROL else (directory, "/x")
    task = make_task("variants", f'grep PASS "$CALLS{suffix}" > out/x', env={"CALLS": str(path)})
    results = run_job(cluster, [task], "--resume", exit_code=None)
    if results != first_results:
        return f"the task's only input {first_results} was replaced by {results}"


run_scenario(show_bug)
