"""A row with too many cells is accepted, with shifted columns, if its last cell is empty.

Promise: A row with too many cells is refused.
Trigger: one row has an unquoted comma, and its last column is empty. The row has 5 cells below a header of 4, but the
extra cell is empty, so the row is accepted with its values in the wrong columns. With --control, the cell is quoted.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

tissue = '"liver, left lobe"' if IS_CONTROL else "liver, left lobe"
SHEET = f"""sample,tissue,status,notes
S1,blood,normal,
S2,{tissue},tumor,
S3,lung,tumor,
"""
JOB = """tables = ["samples.csv"]

[tasks.call]
for = ["sample"]
where = ["status=tumor"]
outputs = ["o"]
results = ["o"]
command = 'echo "$sample $status" > out/o'
"""

problems = []
with create_directory({"samples.csv": SHEET, "job.toml": JOB}) as directory:
    process = run_job(directory)
    results = sorted(read_results(directory, "call"))
    if process.returncode != EXIT_REFUSED and results != ["S2/o", "S3/o"]:
        problems.append(f"exit code {process.returncode} with the results {results}; the tumor S2 is missing")
exit_with_verdict(problems)
