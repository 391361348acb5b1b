"""The delivery of a job's own result counts as a change of a directory that a cell names, so a resume is refused.

The cell is the sample's directory below --results. After a resume that exited with 0, the same command exits with 2.
Release 0.4.0 accepts it. With --control, the cell names a directory outside --results.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = """
tables = ["samples.csv"]

[tasks.align]
for = ["sample"]
outputs = ["bam"]
results = ["bam"]
command = 'echo $sample > out/bam'
"""
COMMAND = ("run", "job.toml", "--results", "out", "--resume")


def check_resume():
    with Cluster(worker_count=1) as cluster:
        output_directory = cluster.directory / ("other" if IS_CONTROL else "out") / "align/S1"
        cluster.write_file("samples.csv", f"sample,output_directory\nS1,{output_directory}\n")
        cluster.write_file("job.toml", JOB)
        require_exit_code(cluster.run_command(*COMMAND), 0)
        cluster.write_file("job.toml", JOB.replace("echo", "echo corrected"))
        require_exit_code(cluster.run_command(*COMMAND), 0)
        result = cluster.run_command(*COMMAND)
        if result.returncode != 0:
            return f"an unchanged --resume exited with {result.returncode} directly after one that exited with 0"


run_scenario(check_resume)
