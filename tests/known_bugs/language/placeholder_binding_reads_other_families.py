"""`map[role={parent}]` reads all families, although `map[role=mother]` reads the task's own.

Promise: Brackets that could mean two things are refused (sample-sheets.md, "Read the files of another sample").
Trigger: a task over family and parent reads "map[role={parent}]/o". With the literal "map[role=mother]/o" it gets its
own family's mother; with the placeholder, whose value is the same, it gets the mothers of all families. The table in
"The exact rules of bindings" specifies this, but its example is a column that is bound to itself. With --control, the
brackets also have family={family}.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

SHEET = "family,role,sample\nF1,mother,M1\nF1,father,D1\nF1,child,C1\nF2,mother,M2\nF2,father,D2\nF2,child,C2\n"
JOB = """tables = ["samples.csv"]

[axes]
parent = ["mother", "father"]

[tasks.map]
for = ["sample"]
outputs = ["o"]
command = 'echo "$sample" > out/o'

[tasks.kinship]
for = ["family", "parent"]
inputs = ["map[role=child]/o", "map[role={parent}BINDING]/o"]
outputs = ["samples"]
results = ["samples"]
command = "cat in/map/*/o | xargs > out/samples"
""".replace("BINDING", ",family={family}" if IS_CONTROL else "")
EXPECTED = {
    "F1/father/samples": "C1 D1\n",
    "F1/mother/samples": "C1 M1\n",
    "F2/father/samples": "C2 D2\n",
    "F2/mother/samples": "C2 M2\n",
}

problems = []
with create_directory({"samples.csv": SHEET, "job.toml": JOB}) as directory:
    process = run_job(directory)
    results = read_results(directory, "kinship")
    if process.returncode != EXIT_REFUSED and results != EXPECTED:
        problems.append(f"exit code {process.returncode} with the results {results}")
exit_with_verdict(problems)
