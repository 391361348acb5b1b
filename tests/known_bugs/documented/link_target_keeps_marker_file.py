"""A finished job leaves a marker file in the target of each symbolic link through which it has delivered results.

With --control, the results directory has no link.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    target, results = cluster.directory / "archive", cluster.directory / "results"
    target.mkdir()
    results.mkdir()
    if not IS_CONTROL:
        (results / "align").symlink_to(target)
    run_job(cluster, [make_task("align", "touch out/x")])
    return [str(path) for path in target.glob(".handoff/*")]


run_scenario(show_bug)
