"""Two ditto marks swallow a row, and a sample gets the next sample's file.

Promise: Every row of a sheet becomes a task, or the sheet is refused.
Trigger: two cells of a TSV file are a ditto mark ("), which a tab-separated export does not quote. All text between
them becomes one cell, so a row disappears and the row before it gets its later columns. With --control, the cells
repeat the value.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

ditto = "FFPE" if IS_CONTROL else '"'
SHEET = f"sample\tnotes\tfastq\nS1\tFFPE\ts1.fq\nS2\t{ditto}\ts2.fq\nS3\t{ditto}\ts3.fq\nS4\tfrozen\ts4.fq\n"
JOB = """tables = ["samples.tsv"]

[files]
"reads.fq" = "{fastq}"

[tasks.align]
for = ["sample"]
inputs = ["files/reads.fq"]
outputs = ["o"]
results = ["o"]
command = "cat in/files/reads.fq > out/o"
"""
files = {"samples.tsv": SHEET, "job.toml": JOB, **{f"s{number}.fq": f"reads of S{number}" for number in range(1, 5)}}

problems = []
with create_directory(files) as directory:
    process = run_job(directory)
    results = read_results(directory, "align")
    expected = {f"S{number}/o": f"reads of S{number}" for number in range(1, 5)}
    if process.returncode != EXIT_REFUSED and results != expected:
        problems.append(f"exit code {process.returncode} with the results {results}")
exit_with_verdict(problems)
