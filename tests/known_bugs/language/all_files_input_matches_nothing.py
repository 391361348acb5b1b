"""`inputs = ["files/*"]` may match nothing.

Promise: A required input that matches nothing is an error.
Trigger: inputs = ["files/*"], and every file cell of one sample is empty. That sample's task runs without any input.
With --control, `inputs` names the entries, and the job is refused.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

JOB = """tables = ["samples.csv"]

[files]
"r1.fq" = "{fq1}"
"r2.fq" = "{fq2}"

[tasks.merge]
for = ["sample"]
inputs = FILE_LIST
outputs = ["o"]
results = ["o"]
command = 'cut -f 1 "$HANDOFF_INPUTS" | xargs -r cat > out/o'
""".replace("FILE_LIST", '["files/r1.fq", "files/r2.fq"]' if IS_CONTROL else '["files/*"]')
files = {"samples.csv": "sample,fq1,fq2\nS1,a.fq,b.fq\nS2,,\n", "job.toml": JOB, "a.fq": "a", "b.fq": "b"}

problems = []
with create_directory(files) as directory:
    process = run_job(directory)
    if process.returncode != EXIT_REFUSED:
        problems.append(f"exit code {process.returncode} with the results {read_results(directory, 'merge')}")
exit_with_verdict(problems)
