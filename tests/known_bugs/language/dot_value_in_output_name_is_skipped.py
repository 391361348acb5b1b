"""A value that starts with a dot is skipped by `*` when it comes from an output placeholder.

Promise: A gathered value that starts with a dot is an error, unless the command names HANDOFF_INPUTS.
Trigger: the value .5 is gathered through a placeholder of an output name, not through the producer's `for`. The job is
accepted, and `*` skips that input. With --control, the value is 0.5.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

fractions = ["0.5" if IS_CONTROL else ".5", "1"]
JOB = r"""[axes]
fraction = FRACTIONS

[tasks.subsample]
outputs = ["OUTPUT_NAME"]
command = '''
while IFS=$'\t' read -r path value; do mkdir -p "${path%/*}"; echo "$value" > "$path"; done < "$HANDOFF_OUTPUTS"
'''

[tasks.report]
inputs = ["subsample/OUTPUT_NAME"]
outputs = ["all"]
results = ["all"]
command = "cat in/subsample/GLOB > out/all"
""".replace("FRACTIONS", str(fractions))

problems = []
for output_name in ["{fraction}/depth.txt", "{fraction}.txt"]:
    job = JOB.replace("OUTPUT_NAME", output_name).replace("GLOB", output_name.replace("{fraction}", "*"))
    with create_directory({"job.toml": job}) as directory:
        process = run_job(directory)
        values = read_results(directory, "report").get("all", "").split()
        if process.returncode != EXIT_REFUSED and values != fractions:
            problems.append(f"with {output_name}: exit code {process.returncode}, and the report has only {values}")
exit_with_verdict(problems)
