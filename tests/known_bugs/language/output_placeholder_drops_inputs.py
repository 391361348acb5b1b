"""A placeholder in an input's output name silently drops producers that have `where`.

Promise: A gathered axis gives a task every value of its own rows, and an optional input that exists is present.
Trigger: the producer has `where`, and the input names its output with a placeholder, as in "call/{chrom}.vcf". The
producer's `where` is then applied to the consumer's rows. With --control, the input is "call/*", the same files.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

# The tumor of P1 was sequenced in a later run than its normal.
SHEET = """patient,sample,status,run
P1,P1N,normal,run1
P1,P1T,tumor,run2
P2,P2N,normal,run1
P2,P2T,tumor,run1
"""
JOB = """tables = ["samples.csv"]

[axes]
chrom = ["chr1", "chr2"]

[tasks.call]
for = ["patient"]
where = ["status=tumor"]
outputs = ["{chrom}.vcf"]
command = 'for name in chr1 chr2; do echo "$patient $name" > "out/$name.vcf"; done'

# The calls of each patient with a sample in this run.
[tasks.run_report]
for = ["run"]
inputs = ["CALLS"]
outputs = ["calls"]
results = ["calls"]
command = 'cut -f 1 "$HANDOFF_INPUTS" | xargs -r cat > out/calls'

# The calls of this sample's patient, if there are any.
[tasks.sample_report]
for = ["sample"]
optional_inputs = ["CALLS"]
outputs = ["calls"]
results = ["calls"]
command = 'cut -f 1 "$HANDOFF_INPUTS" | xargs -r cat > out/calls'
""".replace("CALLS", "call/*" if IS_CONTROL else "call/{chrom}.vcf")
P1_CALLS = "P1 chr1\nP1 chr2\n"
P2_CALLS = "P2 chr1\nP2 chr2\n"
EXPECTED = {
    "run_report": {"run1/calls": P1_CALLS + P2_CALLS, "run2/calls": P1_CALLS},
    "sample_report": {"P1N/calls": P1_CALLS, "P1T/calls": P1_CALLS, "P2N/calls": P2_CALLS, "P2T/calls": P2_CALLS},
}

problems = []
with create_directory({"samples.csv": SHEET, "job.toml": JOB}) as directory:
    process = run_job(directory)
    if process.returncode != EXIT_REFUSED:
        for array_name, expected_results in EXPECTED.items():
            results = read_results(directory, array_name)
            for path, expected in expected_results.items():
                if results.get(path) != expected:
                    problems.append(f"{array_name}/{path} is {results.get(path)!r}, expected {expected!r}")
exit_with_verdict(problems)
