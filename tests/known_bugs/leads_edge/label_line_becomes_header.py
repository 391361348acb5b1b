"""A label line such as `Sample:,whole blood` above a sheet of two columns becomes the header.

The real header becomes a sample. With --control, the line is `Tissue:,whole blood`.
"""

from harness import IS_CONTROL, Cluster, read_results, run_scenario

JOB = """
tables = ["samples.csv"]
[tasks.call]
for = ["sample"]
outputs = ["vcf"]
results = ["vcf"]
command = 'printenv reference > out/vcf || echo hg19 > out/vcf'
"""
EXPECTED_RESULTS = {"call/S1/vcf": "hg38\n", "call/S2/vcf": "hg38\n"}


def check_header():
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("job.toml", JOB)
        label = "Tissue:" if IS_CONTROL else "Sample:"
        cluster.write_file("samples.csv", f"{label},whole blood\nsample,reference\nS1,hg38\nS2,hg38\n")
        result = cluster.run_command("run", "job.toml", "--results", "out")
        if result.returncode == 0 and (results := read_results(cluster, "out")) != EXPECTED_RESULTS:
            return f"run exited with 0, and the results are {results} instead of {EXPECTED_RESULTS}"


run_scenario(check_header)
