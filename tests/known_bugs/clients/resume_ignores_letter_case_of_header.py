"""--resume keeps a result although a header edit has changed the variables that the task gets.

The header `ref` sets only $ref, so the command uses its default for $REF. The user corrects the header to `REF`, which
sets $REF too, and resumes. With --control, the first header is `genome`, so the edit is more than one of letter case.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = """
tables = ["samples.csv"]

[tasks.align]
for = ["sample"]
outputs = ["bam"]
results = ["bam"]
command = 'echo "aligned to ${REF:-hg19}" > out/bam'
"""


def check_resume():
    with Cluster() as cluster:
        cluster.write_file("job.toml", JOB)
        cluster.write_file("samples.csv", f"sample,{'genome' if IS_CONTROL else 'ref'}\nS1,hg38\n")
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "out"), 0)
        cluster.write_file("samples.csv", "sample,REF\nS1,hg38\n")
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "out", "--resume"), 0)
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "fresh"), 0)
        actual, expected = cluster.read_file("out/align/S1/bam"), cluster.read_file("fresh/align/S1/bam")
        if actual != expected:
            return f"--resume exited with 0, but align/S1/bam is {actual!r}; a fresh run gives {expected!r}"


run_scenario(check_resume)
