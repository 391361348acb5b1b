"""An appended header in another order is data if one of its names differs.

Promise: A header that is repeated in another order is refused.
Trigger: two sheets are concatenated, and the second has its columns in another order and one other name. Its header
becomes a row, and its values land in the wrong columns. With --control, both sheets have the same names.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

SHEET = f"""patient,tumor,normal,qc,notes
P1,P1T,P1N,pass,
patient,normal,tumor,qc,{"notes" if IS_CONTROL else "comment"}
P2,P2N,P2T,pass,
"""
JOB = """tables = ["pairs.csv"]

[tasks.call]
for = ["patient"]
where = ["qc=pass"]
outputs = ["o"]
results = ["o"]
command = 'echo "--tumor $tumor --normal $normal" > out/o'
"""
EXPECTED = {"P1/o": "--tumor P1T --normal P1N\n", "P2/o": "--tumor P2T --normal P2N\n"}

problems = []
with create_directory({"pairs.csv": SHEET, "job.toml": JOB}) as directory:
    process = run_job(directory)
    results = read_results(directory, "call")
    if process.returncode != EXIT_REFUSED and results != EXPECTED:
        problems.append(f"exit code {process.returncode} with the results {results}")
exit_with_verdict(problems)
