"""One empty cell moves an optional file of every task to another path.

Promise: A file's column adds no directory if each task has one value for it, and an empty cell is no file.
Trigger: one sample has the path of its optional file in its first row only. The empty cell counts as a second value, so
the file of every sample moves to in/files/PATH/NAME. With --control, both rows have the path.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

SHEET = f"""sample,lane,targets
S1,L1,exome.bed
S2,L1,
S3,L1,panel.bed
S3,L2,{"panel.bed" if IS_CONTROL else ""}
"""
JOB = """tables = ["samples.csv"]

[files]
"regions.bed" = "{targets}"

[tasks.call]
for = ["sample"]
optional_inputs = ["files/regions.bed"]
outputs = ["o"]
results = ["o"]
command = "if [ -e in/files/regions.bed ]; then cat in/files/regions.bed; else printf genome; fi > out/o"
"""

problems = []
with create_directory({"samples.csv": SHEET, "job.toml": JOB, "exome.bed": "exome", "panel.bed": "panel"}) as directory:
    process = run_job(directory)
    results = read_results(directory, "call")
    expected = {"S1/o": "exome", "S2/o": "genome", "S3/o": "panel"}
    if process.returncode != EXIT_REFUSED and results != expected:
        problems.append(f"exit code {process.returncode} with the results {results}, expected {expected}")
exit_with_verdict(problems)
