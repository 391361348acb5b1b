"""A misspelled cell in an optional input's output name is ignored.

Promise: An unknown output name in `optional_inputs` is an error, as is a control cell that names no sample.
Trigger: the control's file is selected by a placeholder in the output name, and one cell is misspelled. That tumor runs
without its control. With --control, the cell is correct.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

SHEET = f"sample,control\nN1,\nN2,\nT1,N1\nT2,{'N2' if IS_CONTROL else 'n2'}\n"
JOB = r"""tables = ["samples.csv"]

[tasks.demultiplex]
outputs = ["{sample}.fq"]
command = '''while IFS=$'\t' read -r path name; do echo "$name" > "$path"; done < "$HANDOFF_OUTPUTS"'''

[tasks.call]
for = ["sample"]
inputs = ["demultiplex/{sample}.fq"]
optional_inputs = ["demultiplex/{control}.fq"]
outputs = ["o"]
results = ["o"]
command = "cat in/demultiplex/*.fq | xargs > out/o"
"""

problems = []
with create_directory({"samples.csv": SHEET, "job.toml": JOB}) as directory:
    process = run_job(directory)
    results = read_results(directory, "call")
    if process.returncode != EXIT_REFUSED and results.get("T2/o") != "N2 T2\n":
        problems.append(f"exit code {process.returncode}, and T2 ran without a control: {results}")
exit_with_verdict(problems)
