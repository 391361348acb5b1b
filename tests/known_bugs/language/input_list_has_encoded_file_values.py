"""HANDOFF_INPUTS has percent-encoded text in place of the axis values of `[files]`.

Promise: HANDOFF_INPUTS lists each input with its axis values, and only "/" and a leading dot are encoded in paths.
Trigger: a [files] entry is gathered over a value with "%", such as the reference standard HD701_5%. With --control,
the sample is named HD701_5pct.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

samples = ["NA12878", "HD701_5pct" if IS_CONTROL else "HD701_5%"]
JOB = r"""tables = ["samples.csv"]

[files]
"reads.fq" = "data/{sample}.fq"

[tasks.count]
inputs = ["files/reads.fq"]
outputs = ["counts.tsv", "directories"]
results = ["*"]
command = '''
while IFS=$'\t' read -r path name; do
  printf '%s\t%s\n' "$name" "$(wc -l < "$path")"
done < "$HANDOFF_INPUTS" > out/counts.tsv
cut -f 1 "$HANDOFF_INPUTS" | cut -d / -f 3 > out/directories
'''
"""
files = {"samples.csv": "sample\n" + "\n".join(samples) + "\n", "job.toml": JOB}
files.update({f"data/{sample}.fq": "@r\nACGT\n+\nIIII\n" for sample in samples})

problems = []
with create_directory(files) as directory:
    if run_job(directory).returncode != EXIT_REFUSED:
        results = read_results(directory, "count")
        print(f"gathered directories: {results['directories'].split()}")
        names = [line.split("\t")[0] for line in results["counts.tsv"].splitlines()]
        if names != samples:
            problems.append(f"HANDOFF_INPUTS has the axis values {names}, expected {samples}")
exit_with_verdict(problems)
