"""After `--only CHECK`, a resume exits with 0 and keeps the result whose data failed that check.

`download` is not reproducible: its first run writes truncated data. `call` delivers a result from it, and `qc`, which
has no results, fails. `--resume --only qc` runs `download` again and succeeds. With --control, `qc` has a result.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = """
[tasks.download]
outputs = ["reads"]
command = 'if mkdir DIRECTORY/first-run; then echo truncated; else echo complete; fi > out/reads'

[tasks.call]
inputs = ["download/reads"]
outputs = ["vcf"]
results = ["vcf"]
command = 'cat in/download/reads > out/vcf'

[tasks.qc]
inputs = ["download/reads"]
outputs = ["report"]
results = RESULTS
retries = 0
command = 'grep complete in/download/reads > out/report'
""".replace("RESULTS", '["report"]' if IS_CONTROL else "[]")


def check_resume():
    with Cluster() as cluster:
        cluster.write_file("job.toml", JOB.replace("DIRECTORY", str(cluster.directory)))
        run = ("run", "job.toml", "--results", "out")
        require_exit_code(cluster.run_command(*run), 1)
        only_result = cluster.run_command(*run, "--resume", "--only", "qc")
        require_exit_code(only_result, 0)
        require_exit_code(cluster.run_command(*run, "--resume"), 0)
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "fresh"), 0)
        actual, expected = cluster.read_file("out/call/vcf"), cluster.read_file("fresh/call/vcf")
        if actual != expected:
            return (
                f"--resume exited with 0, but call/vcf is {actual!r}, which failed qc; a fresh run gives "
                f"{expected!r}; has_warning={'warning' in only_result.stderr}"
            )


run_scenario(check_resume)
