"""After a column is added to the sheet, the printed remedy cannot keep the results of a cohort with mixed lane counts.

The resume says "list their other columns in `columns` to keep their results". A step over `sample` has `lane` in the
fingerprint of its single-lane samples only. `columns = ["lane"]` is refused because of the samples with two lanes, and
`columns = []` changes the fingerprint of the others. The script tries both, and expects that one keeps all results.

With --control every sample has one lane.

Duration: 5 s
"""

from scenario import IS_CONTROL, run_job, run_scenario

JOB_TEMPLATE = """
tables = ["samples.csv"]

[tasks.align]
for = ["sample", "lane"]
outputs = ["bam"]
command = 'echo "$sample $lane" > out/bam'
{align_columns}

[tasks.merge]
for = ["sample"]
inputs = ["align/bam"]
outputs = ["bam"]
results = ["bam"]
command = "cat in/align/*/bam > out/bam"
{merge_columns}
"""


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    sheet = cluster.directory / "samples.csv"
    rows = ["S1,L1", "S2,L1", "S3,L1", "S4,L1"] + ([] if IS_CONTROL else ["S4,L2"])
    sheet.write_text("sample,lane\n" + "".join(f"{row}\n" for row in rows))
    run_job(cluster, JOB_TEMPLATE.format(align_columns="", merge_columns=""))
    sheet.write_text("sample,lane,sex\n" + "".join(f"{row},F\n" for row in rows))
    outcomes = {}
    for columns in ('["lane"]', "[]"):
        job_file = cluster.write_job(
            JOB_TEMPLATE.format(align_columns="columns = []", merge_columns=f"columns = {columns}")
        )
        plan = cluster.run(
            "run", job_file, "--results", cluster.directory / "results", "--resume", "--dry-run", exit_code=None
        )
        outcomes[columns] = (plan.returncode, len(plan.stdout.splitlines()))
    if (0, 0) not in outcomes.values():
        return f"the exit code and the number of tasks to run, by `columns`: {outcomes}"


run_scenario(show_bug)
