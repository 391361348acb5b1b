"""Decimal commas win over semicolons as the separator.

Promise: Sheets with semicolons are read, and their values stay text.
Trigger: a sheet has semicolons and decimal commas, as Excel saves it in most of Europe, and either has no header or
has no column that a `for` names. The comma is taken as the separator. With --control, the numbers have decimal points.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

mark = "." if IS_CONTROL else ","
JOB = """tables = [TABLES]

[tasks.call]
for = ["sample"]
outputs = ["o"]
results = ["o"]
command = "printenv purity > out/o || echo default > out/o"
"""
CASES = [
    {
        "job.toml": JOB.replace("TABLES", '{ path = "list.csv", columns = ["sample", "purity"], header = false }'),
        "list.csv": f"S1;0{mark}65\r\nS2;0{mark}8\r\n",
    },
    {
        "job.toml": JOB.replace("TABLES", '"samples.csv", "patients.csv"'),
        "samples.csv": "sample;patient\r\nS1;P1\r\nS2;P2\r\n",
        "patients.csv": f"patient;purity\r\nP1;0{mark}65\r\nP2;0{mark}8\r\n",
    },
]

problems = []
for files in CASES:
    with create_directory(files) as directory:
        process = run_job(directory)
        results = read_results(directory, "call")
        if process.returncode != EXIT_REFUSED and results != {"S1/o": f"0{mark}65\n", "S2/o": f"0{mark}8\n"}:
            problems.append(f"with {list(files)[-1]}: exit code {process.returncode} and the results {results}")
exit_with_verdict(problems)
