"""A Path as `command` is run as shell text, although only a string `command` is documented to run under Bash.

The program `tools/align v2` is split at the space, so `tools/align` runs. With --control, the Path is in a list.
"""

from harness import BINARY, IS_CONTROL, Cluster, import_python_client, run_scenario


def check_command():
    handoff = import_python_client()
    with Cluster(worker_count=1) as cluster:
        for name, version in (("align", "v1"), ("align v2", "v2")):
            program = cluster.write_file(f"tools/{name}", f"#!/bin/sh\necho {version} > out/version\n")
            program.chmod(0o755)
        job = handoff.Job("path")
        try:
            job.add_task("align", [program] if IS_CONTROL else program, outputs=["version"], results=["version"])
        except TypeError:
            return None
        handoff.Client(cluster.directory / "access", program=BINARY).run_job(job, cluster.directory / "out")
        if (version := cluster.read_file("out/align/version").strip()) != "v2":
            return f"the job finished, but it ran version={version} instead of the program {program.name!r}"


run_scenario(check_command)
