"""Empty cells of a join key match each other, so samples without a barcode get the file of an unrelated row.

With --control, barcodes.csv has no row with an empty key, and the job is refused.
"""

from harness import IS_CONTROL, Cluster, read_results, run_scenario

JOB = """
tables = ["samples.csv", "barcodes.csv"]
files.reads = "{fastq}"
[tasks.align]
for = ["sample"]
inputs = ["files/reads"]
outputs = ["bam"]
results = ["bam"]
command = 'cat in/files/reads > out/bam'
"""


def check_join():
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("job.toml", JOB)
        cluster.write_file("samples.csv", "sample,barcode\nS1,BC01\nS2,\nS3,\n")
        cluster.write_file(
            "barcodes.csv", "barcode,fastq\nBC01,bc01.fq\n" + ("" if IS_CONTROL else ",unclassified.fq\n")
        )
        cluster.write_file("bc01.fq", "reads of BC01")
        cluster.write_file("unclassified.fq", "unclassified reads")
        result = cluster.run_command("run", "job.toml", "--results", "out")
        if result.returncode == 0 and "warning" not in result.stderr:
            return f"run exited with 0 without a warning, and the results are {read_results(cluster, 'out')}"


run_scenario(check_join)
