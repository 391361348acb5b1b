"""A first run with --resume replaces the job's own sheet and job file with results, and exits with 0.

With `--results .`, the step `cohort` delivers `cohort/samples.csv`, which is the sheet, and the directory
`cohort/config`, which contains the job file. With --control, the command has no --resume.
"""

from harness import IS_CONTROL, Cluster, run_scenario

SHEET = "sample\nS1\nS2\n"
JOB = """
tables = ["../samples.csv"]
[tasks.qc]
for = ["sample"]
outputs = ["passed"]
command = 'if [ "$sample" = S1 ]; then echo "$sample"; fi > out/passed'
[tasks.cohort]
inputs = ["qc/passed"]
outputs = ["samples.csv", "config"]
results = "*"
command = '(echo sample; cat in/qc/*/passed) > out/samples.csv; mkdir out/config; echo 1 > out/config/version'
"""


def check_sources():
    with Cluster(worker_count=1) as cluster:
        sheet = cluster.write_file("project/cohort/samples.csv", SHEET)
        job_file = cluster.write_file("project/cohort/config/job.toml", JOB)
        result = cluster.run_command("run", job_file, "--results", "project", *([] if IS_CONTROL else ["--resume"]))
        if sheet.read_text() != SHEET or not job_file.exists():
            return (
                f"run exited with {result.returncode}; the sheet is {sheet.read_text()!r} instead of {SHEET!r}, "
                f"and job_file.exists()={job_file.exists()}"
            )


run_scenario(check_sources)
