"""A worker resolves PATH once, so a resume keeps results after a symbolic link in PATH has changed its target.

With --control, the worker is restarted after the change.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = '[tasks.call]\noutputs = ["x"]\nresults = ["x"]\ncommand = "genotyper > out/x"\n'


def show_bug():
    with Cluster(worker_count=0) as cluster:
        for version in ("v1", "v2"):
            cluster.write_file(f"{version}/bin/genotyper", f"#!/bin/sh\necho {version}\n").chmod(0o755)
        link = cluster.directory / "current"
        link.symlink_to("v1")
        environment = {"PATH": f"{link}/bin:/usr/bin:/bin"}
        worker = cluster.start_worker("worker", environment=environment)
        cluster.wait_for_workers(1)
        cluster.write_file("job.toml", JOB)
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "out"), 0)
        link.unlink()
        link.symlink_to("v2")
        if IS_CONTROL:
            worker.terminate()
            worker.wait()
            cluster.start_worker("worker", environment=environment)
            cluster.wait_for_workers(1)
        result = cluster.run_command("run", "job.toml", "--results", "out", "--resume")
        if result.returncode == 0 and cluster.read_file("out/call/x") != "v2\n":
            return "the resume keeps the result of v1, although the real path of a directory in PATH has changed"


run_scenario(show_bug)
