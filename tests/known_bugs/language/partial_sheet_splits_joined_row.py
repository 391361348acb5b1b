"""The join depends on the order of `tables`: a partial sheet splits a sample's row.

Promise: Sheets are joined on all shared columns, and a sample that a partial sheet lacks keeps its other values.
Trigger: a partial sheet lacks a sample, and a later sheet shares a second column with it (family). The sample's row of
the later sheet is then not joined with its row of the first. With --control, the two sheets are listed in the other
order.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

PHENOTYPES = "sample,family,phenotype\nS1,F1,case\nS3,F2,control\n"  # Lacks S2.
QUALITY = "sample,family,qc\nS1,F1,pass\nS2,F1,fail\nS3,F2,pass\n"  # Has every sample.
JOB = """tables = [TABLES]

[tasks.call]
for = ["sample"]
where = ["qc!=fail"]
outputs = ["o"]
results = ["o"]
command = 'echo "$sample" > out/o'
"""


def run_case(quality_table):
    """Returns the process and the result paths of the job with `quality_table` as an element of `tables`."""
    tables = ['{ path = "phenotypes.csv", partial = true }', quality_table]
    job = JOB.replace("TABLES", ", ".join(['"samples.csv"', *(tables[::-1] if IS_CONTROL else tables)]))
    files = {"samples.csv": "sample\nS1\nS2\nS3\n", "phenotypes.csv": PHENOTYPES, "qc.csv": QUALITY, "job.toml": job}
    with create_directory(files) as directory:
        return run_job(directory), sorted(read_results(directory, "call"))


problems = []
for quality_table in ['"qc.csv"', '{ path = "qc.csv", partial = true }']:
    process, results = run_case(quality_table)
    if process.returncode == EXIT_REFUSED:
        if "qc.csv has no row" in process.stderr:
            problems.append("the job is refused because qc.csv has no row for S2, but it has one")
    elif results != ["S1/o", "S3/o"]:
        problems.append(f"with {quality_table}, where = qc!=fail gave {results}, although S2 has qc=fail")
exit_with_verdict(problems)
