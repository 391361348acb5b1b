"""After the program of a running worker is replaced, as by a package upgrade, its tasks run the new `handoff put`.

The worker's bin/handoff is a link to the program's path, and the requests of `put` have no version. A script that fails
stands for a release with other requests. With --control, the program is replaced by a copy of itself.

Duration: 5 s
"""

import shutil
from pathlib import Path

from scenario import BINARY, IS_CONTROL, make_task, run_scenario, wait_for_job_end


def show_bug(cluster):
    program = Path(shutil.copy(BINARY, cluster.directory / "handoff"))
    cluster.start_scheduler()
    cluster.launchers["worker"] = ["sh", "-c", f'exec {program} "$@"']
    cluster.start_worker(name="worker")
    new_program = Path(shutil.copy(BINARY, cluster.directory / "handoff.new"))
    if not IS_CONTROL:
        new_program.write_text("#!/bin/sh\nexit 42\n")
    new_program.rename(program)
    job_id = cluster.submit([make_task("align", "echo aligned | handoff put x -", results=[])])
    if (status := wait_for_job_end(cluster, job_id, 60))["state"] != "finished":
        return f"the task has run the new program: {status['errors']}"


run_scenario(show_bug)
