"""--resume keeps a stale result if the file in a task's cell is also the source of a [files] entry.

`align` reads the absolute path in its column `fastq`. `qc` gets the same file through [files]. After the file is
replaced, the resume recomputes `qc` only. With --control, the job has no [files] entry and `qc` reads the path too.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

ALIGN = """
[tasks.align]
for = ["sample"]
outputs = ["bam"]
results = ["bam"]
command = 'cat "$fastq" > out/bam'
"""
QC_WITH_UPLOAD = """
[files]
"reads.fq" = "{fastq}"

[tasks.qc]
for = ["sample"]
inputs = ["files/reads.fq"]
outputs = ["report"]
results = ["report"]
command = 'cat in/files/reads.fq > out/report'
"""
QC_WITH_PATH = """
[tasks.qc]
for = ["sample"]
outputs = ["report"]
results = ["report"]
command = 'cat "$fastq" > out/report'
"""


def check_resume():
    with Cluster() as cluster:
        reads_path = cluster.write_file("data/S1.fq", "old reads\n")
        cluster.write_file("samples.csv", f"sample,fastq\nS1,{reads_path}\n")
        cluster.write_file(
            "job.toml", 'tables = ["samples.csv"]\n' + (QC_WITH_PATH if IS_CONTROL else QC_WITH_UPLOAD) + ALIGN
        )
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "out"), 0)
        reads_path.write_text("resequenced reads\n")
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "out", "--resume"), 0)
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "fresh"), 0)
        for name in ("qc/S1/report", "align/S1/bam"):
            actual, expected = cluster.read_file(f"out/{name}"), cluster.read_file(f"fresh/{name}")
            if actual != expected:
                return f"--resume exited with 0, but {name} is {actual!r}; a fresh run gives {expected!r}"


run_scenario(check_resume)
