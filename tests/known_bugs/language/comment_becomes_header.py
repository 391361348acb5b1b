"""A `#` comment with a comma becomes the header.

Promise: Comment lines and titles above the header are ignored.
Trigger: the comment has as many commas as the header, and ties with it on the names that the job uses. It becomes the
header, and the header becomes a row. With --control, the comments have no commas.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

separator = " and" if IS_CONTROL else ","
JOB = """tables = [TABLES]

[tasks.call]
for = ["sample"]
outputs = ["o"]
results = ["o"]
command = 'echo "${sex:-unknown}" > out/o'
"""
CASES = [
    {
        "job.toml": JOB.replace("TABLES", '"samples.csv"'),
        "samples.csv": f"# sample{separator} sex as reported\nsample,sex\nS1,F\nS2,M\n",
    },
    {
        "job.toml": JOB.replace("TABLES", '"samples.csv", "patients.csv"'),
        "samples.csv": "sample,patient\nS1,P1\nS2,P2\n",
        "patients.csv": f"# LIMS export{separator} 2026-03-04\npatient,sex\nP1,F\nP2,M\n",
    },
]

problems = []
for files in CASES:
    with create_directory(files) as directory:
        process = run_job(directory)
        results = read_results(directory, "call")
        if process.returncode != EXIT_REFUSED and results != {"S1/o": "F\n", "S2/o": "M\n"}:
            problems.append(f"with {list(files)[-1]}: exit code {process.returncode} and the results {results}")
exit_with_verdict(problems)
