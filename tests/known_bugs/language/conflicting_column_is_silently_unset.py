"""A column with conflicting values is silently unset instead of refused.

Promise: A column that the command uses must have one value per task, or the job is refused.
Trigger: the rows of a task disagree on a column, and the command expands it in any form but a plain $NAME, or also has
the column's name as another word. The job is accepted and the variable is unset. With --control, the rows agree.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

# The second lane of T1 was added later, without its control and with the kit in another spelling.
SHEET = f"""sample,lane,control,kit
N1,L1,,twist
T1,L1,N1,twist
T1,L2,{"N1,twist" if IS_CONTROL else ",Twist"}
"""
JOB = """tables = ["samples.csv"]

[tasks.call]
for = ["sample"]
outputs = ["arguments"]
results = ["arguments"]
command = '''COMMAND'''
"""
CASES = [
    (
        'echo caller --tumor "$sample" ${control:+--normal "$control"} > out/arguments',
        "caller --tumor T1 --normal N1\n",
    ),
    ('echo caller --kit "$(basename "$kit")" > out/arguments', "caller --kit twist\n"),
]

problems = []
for command, expected in CASES:
    with create_directory({"samples.csv": SHEET, "job.toml": JOB.replace("COMMAND", command + "\n")}) as directory:
        process = run_job(directory)
        result = read_results(directory, "call").get("T1/arguments")
        if process.returncode != EXIT_REFUSED and (not IS_CONTROL or result != expected):
            problems.append(f"`{command}` was not refused: exit code {process.returncode}, result {result!r}")
exit_with_verdict(problems)
