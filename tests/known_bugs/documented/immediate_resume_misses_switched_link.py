"""A resume within 250 ms of the switch of a symbolic link in a worker's PATH keeps the earlier program's results.

With --control, the resume starts 3 s after the switch.
"""

import os
import time

from scenario import IS_CONTROL, make_task, read_tree, run_scenario

TRIAL_COUNT = 5


def show_bug(cluster):
    def switch_link(version):
        program = cluster.directory / f"version-{version}/genotyper"
        program.parent.mkdir()
        program.write_text(f"#!/bin/sh\necho {version}\n")
        program.chmod(0o755)
        (cluster.directory / "next").symlink_to(program.parent)
        (cluster.directory / "next").rename(cluster.directory / "current")

    switch_link(0)
    cluster.launchers["worker-0"] = ["env", f"PATH={cluster.directory}/current:{os.environ['PATH']}"]
    cluster.start_scheduler()
    cluster.start_worker()
    results = cluster.directory / "results"
    command = ["run", cluster.write_job([make_task("call", "genotyper > out/x")]), "--results", results]
    cluster.run(*command)
    for version in range(1, TRIAL_COUNT + 1):
        switch_link(version)
        time.sleep(3 if IS_CONTROL else 0)
        cluster.run(*command, "--resume", "--rerun-env", "PATH")
        if (files := read_tree(results)) != {"call/x": f"{version}\n"}:
            return f"the resume exited with 0 and kept {files} after the switch to version {version}"


run_scenario(show_bug)
