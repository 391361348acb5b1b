"""The data row `#1,` is dropped as a comment, although a data row that starts with `#` must be refused.

With --control, its second cell is filled, and the sheet is refused.
"""

from harness import IS_CONTROL, Cluster, read_results, run_scenario

JOB = """
tables = ["samples.csv"]
[tasks.call]
for = ["sample"]
outputs = ["vcf"]
results = ["vcf"]
command = 'echo "$sample" > out/vcf'
"""


def check_rows():
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("job.toml", JOB)
        cluster.write_file("samples.csv", f"sample,note\nS1,\n#1,{'repeat' if IS_CONTROL else ''}\nS2,\n")
        result = cluster.run_command("run", "job.toml", "--results", "out")
        if result.returncode == 0 and len(results := read_results(cluster, "out")) != 3:
            return f"run exited with 0, and sample #1 is not among the results {sorted(results)}"


run_scenario(check_rows)
