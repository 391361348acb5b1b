"""A scheduler on an outdated copy of its journal gives a new job the id of an acknowledged one that no worker has seen.

With --control, it restarts on the current journal.
"""

import shutil

from scenario import IS_CONTROL, make_task, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.kill_scheduler()
    backup = shutil.copytree(cluster.state_directory, cluster.directory / "backup")
    cluster.start_scheduler()
    first_id = cluster.submit([make_task("first", "touch out/x")])
    cluster.kill_scheduler()
    if not IS_CONTROL:
        shutil.rmtree(cluster.state_directory)
        backup.rename(cluster.state_directory)
    cluster.start_scheduler()
    if cluster.submit([make_task("second", "touch out/x")]) == first_id:
        return f"two jobs have job_id={first_id}"


run_scenario(show_bug)
