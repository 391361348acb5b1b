"""Two steps that name each other's results rerun in every resume after --rerun-env.

With --control, only one names the other's result.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    calls_path, depths_path = (cluster.directory / "results" / name / "x" for name in ("calls", "depths"))
    job = [
        make_task("calls", f"echo $HANDOFF_JOB_ID see {depths_path} > out/x"),
        make_task("depths", f"echo $HANDOFF_JOB_ID see {'' if IS_CONTROL else calls_path} > out/x"),
    ]
    run_job(cluster, job)
    trees = [run_job(cluster, job, "--resume", "--rerun-env", f"{calls_path},{depths_path}") for _ in range(4)]
    if trees[2] != trees[3]:
        return f"the fourth resume in a row ran a step again: {trees[3]}"


run_scenario(show_bug)
