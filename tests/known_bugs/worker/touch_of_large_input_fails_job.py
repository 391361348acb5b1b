"""`touch` on an input without space for a copy fails the job for space, although no byte is written.

It opens the file for writing, which breaks the lease, so the next attempt demands a copy. With --control, the command
is `touch -c`, which opens nothing.

Duration: 10 s
"""

from scenario import IS_CONTROL, MEGABYTE, make_task, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker("--disk-limit", 50 * MEGABYTE, cpus=1)
    producer = make_task("p", "head -c 30MB /dev/zero | tr '\\0' a > out/x", results=[], disk="31MB")
    command = f"touch {'-c' * IS_CONTROL} in/p/x; wc -c < in/p/x > out/x"
    job = cluster.write_job([producer, make_task("t", command, "p/x", wrapper=["env"], disk="10KB")])
    process = cluster.run("run", job, "--results", cluster.directory / "results", exit_code=None)
    if process.returncode != 0:
        assert "disk" in process.stderr, process.stderr
        return f"the job exited with {process.returncode}: {process.stderr}"


run_scenario(show_bug)
