"""A takeover adopts outputs of a replaced sheet file if `collect` first ran after the job was held.

The job is submitted without --results and fails. The user runs `collect`, replaces the truncated file that the sheet
names, and resumes. With --control, `collect` starts before the job fails.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario, wait_until

JOB = """
tables = ["samples.csv"]
hold_on_failure = "1h"

[tasks.align]
for = ["sample"]
outputs = ["bam"]
command = 'sleep 2; cat "$fastq" > out/bam'

[tasks.call]
for = ["sample"]
inputs = ["align/bam"]
outputs = ["vcf"]
results = ["vcf"]
retries = 0
command = 'PROGRAM in/align/bam > out/vcf'
"""


def check_takeover():
    with Cluster() as cluster:
        reads_path = cluster.write_file("data/S1.fq", "old reads\n")
        cluster.write_file("samples.csv", f"sample,fastq\nS1,{reads_path}\n")
        cluster.write_file("job.toml", JOB.replace("PROGRAM", "cta"))
        require_exit_code(cluster.run_command("submit", "job.toml"), 0)
        if not IS_CONTROL:
            wait_until(lambda: cluster.get_job_state(1) == "held", "job 1 is held")
        require_exit_code(cluster.run_command("collect", 1, "--results", "out"), 1)
        reads_path.write_text("resequenced reads\n")
        cluster.write_file("job.toml", JOB.replace("PROGRAM", "cat"))
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "out", "--resume"), 0)
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "fresh"), 0)
        actual, expected = cluster.read_file("out/call/S1/vcf"), cluster.read_file("fresh/call/S1/vcf")
        if actual != expected:
            return f"--resume exited with 0, but call/S1/vcf is {actual!r}; a fresh run gives {expected!r}"


run_scenario(check_takeover)
