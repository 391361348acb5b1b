"""Rows that `sort` puts above the header are dropped if they have empty cells.

Promise: Data above the header, as after `sort`, is refused.
Trigger: the rows that sort before the header have an empty cell, such as normals without a control. They count as
titles. With --control, the header is the first row.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

lines = ["sample,control", "N1,", "T1,N1", "N2,", "T2,N2"]
if not IS_CONTROL:
    lines.sort(key=str.lower)  # The order of `sort` in en_US.UTF-8, and of a spreadsheet.
JOB = """tables = ["samples.csv"]

[tasks.align]
for = ["sample"]
outputs = ["o"]
results = ["o"]
command = 'echo "$sample" > out/o'
"""

problems = []
with create_directory({"samples.csv": "\n".join(lines) + "\n", "job.toml": JOB}) as directory:
    process = run_job(directory)
    results = sorted(read_results(directory, "align"))
    if process.returncode != EXIT_REFUSED and results != ["N1/o", "N2/o", "T1/o", "T2/o"]:
        problems.append(f"the sheet {lines} gave exit code {process.returncode} and only the results {results}")
exit_with_verdict(problems)
