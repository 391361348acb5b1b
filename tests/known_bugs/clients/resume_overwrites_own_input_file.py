"""A first run with --resume replaces the job's own [files] input with a result, and exits with 0.

The input `data/trim/S1/reads.fq` is also the path of the result. Each further --resume trims the file again. With
--control, the command has no --resume.
"""

from harness import IS_CONTROL, Cluster, run_scenario

READS = "ACGTACGT\n"
JOB = """
axes.sample = ["S1"]
files.reads = "data/trim/{sample}/reads.fq"

[tasks.trim]
for = ["sample"]
inputs = ["files/reads"]
outputs = ["reads.fq"]
results = ["reads.fq"]
command = 'cut -c 2- in/files/reads > out/reads.fq'
"""


def check_input():
    with Cluster() as cluster:
        cluster.write_file("job.toml", JOB)
        input_path = cluster.write_file("data/trim/S1/reads.fq", READS)
        result = cluster.run_command("run", "job.toml", "--results", "data", *([] if IS_CONTROL else ["--resume"]))
        if input_path.read_text() != READS:
            return (
                f"run exited with {result.returncode}, and the input is {input_path.read_text()!r} instead of {READS!r}"
            )


run_scenario(check_input)
