"""On a full disk, `run --local` evicts the last copy of a `never` output, and the rollback that reads it fails the job.

With --control, that output has 1 MB instead of 45 MB.

Duration: 34 s
"""

from rollback_input_job import make_job
from scenario import mount_privately, run_scenario


def show_bug(cluster):
    scratch = cluster.directory / "scratch"
    scratch.mkdir()
    mount_privately("-t", "tmpfs", "-o", "size=100m", "tmpfs", scratch)
    cluster.environment["TMPDIR"] = str(scratch)
    job = cluster.write_job(make_job(cluster.directory, is_split_random=True))
    process = cluster.run("run", job, "--results", cluster.directory / "results", "--local", 1, exit_code=None)
    if process.returncode != 0:
        assert "replica_count=0" in process.stderr, process.stderr
        return f"the job failed: {process.stderr}"


run_scenario(show_bug)
