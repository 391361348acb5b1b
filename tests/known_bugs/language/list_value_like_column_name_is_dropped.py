"""A list value that equals the column's name in another case is dropped, even with `header = false`.

Promise: With `header = false`, the first row is data, and only a header with exactly the listed names is ignored.
Trigger: a value of a one-column list equals the column's name in another letter case. It is dropped from any row. A
sheet with a header refuses the same row. With --control, the column has another name.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

JOB = """tables = [{ path = "groups.txt", columns = ["NAME"], header = false }]

[tasks.summarize]
for = ["NAME"]
outputs = ["o"]
results = ["o"]
command = "touch out/o"
""".replace("NAME", "group" if IS_CONTROL else "treatment")

problems = []
with create_directory({"groups.txt": "Control\nTreatment\nWashout\n", "job.toml": JOB}) as directory:
    process = run_job(directory)
    results = sorted(read_results(directory, "summarize"))
    if process.returncode != EXIT_REFUSED and results != ["Control/o", "Treatment/o", "Washout/o"]:
        problems.append(f"exit code {process.returncode} with only the results {results}")
exit_with_verdict(problems)
