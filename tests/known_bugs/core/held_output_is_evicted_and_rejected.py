"""Another job evicts a held job's random output, although a finished task with rerun=never rejects its rerun.

The resume then fails. With --control, the other job fits beside that output.

Duration: 10 s
"""

from scenario import IS_CONTROL, make_task, run_scenario


def show_bug(cluster):
    cluster.start_scheduler("--protect=none")
    cluster.start_worker("--disk-limit", "100MB", cpus=1)
    fix = cluster.directory / "fix"
    job_file = cluster.write_job(
        [
            {"name": "held", "hold_on_failure": "1h"},
            make_task("make", "head -c 60MB /dev/urandom > out/x", results=[], disk="61MB"),
            make_task("publish", "head -c 9 in/make/x > out/x", "make/x", rerun="never", disk="1kB"),
            make_task("read", f"test -e {fix}; touch out/x", "make/x", "publish/x", disk="1kB"),
        ]
    )
    options = ["--results", cluster.directory / "results"]
    cluster.run("run", job_file, *options, exit_code=1)
    other_task = make_task("other", "touch out/x", results=[], disk="1MB" if IS_CONTROL else "70MB")
    cluster.run("wait", cluster.submit([other_task]))
    fix.touch()
    result = cluster.run("run", job_file, *options, "--resume", exit_code=None)
    if result.returncode != 0:
        return f"the resume has exit_code={result.returncode}: {result.stderr.strip().splitlines()[-3:]}"


run_scenario(show_bug)
