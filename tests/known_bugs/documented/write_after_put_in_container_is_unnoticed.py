"""A write to the source of a `handoff put` does not fail the attempt if only a container sees that source.

The output lacks the later bytes. With --control, the source is in the task's working directory.

Requires: bwrap
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    mount_point = cluster.directory / "private"
    mount_point.mkdir()
    source = "table" if IS_CONTROL else mount_point / "table"
    command = f"echo first > {source}; handoff put x {source}; echo second >> {source}"
    task = make_task("write", command, wrapper=f"bwrap --die-with-parent --dev-bind / / --tmpfs {mount_point}")
    results = run_job(cluster, [task], exit_code=None)
    status = cluster.get_status(1)
    if status["state"] == "finished":
        return f"the job finished with {results}"
    assert "has changed since" in cluster.run("status", 1).stdout, status


run_scenario(show_bug)
