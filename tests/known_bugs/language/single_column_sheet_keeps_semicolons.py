"""A semicolon sheet with one named column is read with commas.

Promise: Semicolons separate cells, and unnamed columns and empty rows are ignored.
Trigger: a sheet with semicolons has one named column, and unnamed ones: empty columns that a spreadsheet exports, or a
row index. The sheet is read with commas, so the values keep their semicolons. With --control, the sheets have commas.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

JOB = """tables = ["samples.csv"]

[tasks.align]
for = ["sample"]
outputs = ["o"]
results = ["o"]
command = 'printf "SM:%s" "$sample" > out/o'
"""

problems = []
for sheet in ["Sample;;\r\nS1;;\r\nS2;;\r\n;;\r\n", ";sample\n0;S1\n1;S2\n"]:
    files = {"job.toml": JOB, "samples.csv": sheet.replace(";", ",") if IS_CONTROL else sheet}
    with create_directory(files) as directory:
        process = run_job(directory)
        results = read_results(directory, "align")
        if process.returncode != EXIT_REFUSED and results != {"S1/o": "SM:S1", "S2/o": "SM:S2"}:
            problems.append(f"the sheet {sheet!r} gave exit code {process.returncode} and the results {results}")
exit_with_verdict(problems)
