"""--resume keeps the result of an earlier program after PATH, as with a module or conda, has selected another one.

With --control, PATH stays unchanged.
"""

import os

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    for version in ("1", "1" if IS_CONTROL else "2"):
        program = cluster.directory / version / "aligner"
        program.parent.mkdir(exist_ok=True)
        program.write_text(f"#!/bin/sh\nprintf {version}\n")
        program.chmod(0o755)
        cluster.environment["PATH"] = f"{program.parent}:{os.environ['PATH']}"
        results = run_job(
            cluster, [make_task("align", "aligner > out/x")], "--local", 1, "--resume", "--rerun-env", "*"
        )
    if results != {"align/x": version}:
        return f"with version={version}, the resume exited with 0 and kept {results}"


run_scenario(show_bug)
