"""A deleted external input does not keep its recorded version if it is listed in `optional_inputs`.

The second reads are optional, because single-end samples have an empty cell, as in docs/sample-sheets.md. The user
deletes the reads of a finished sample, as docs/resume.md allows, and adds a sample. Every resume is then refused.
With --control, the finished sample is single-end.

Duration: 3 s
"""

import shutil

from scenario import IS_CONTROL, run_job, run_scenario

JOB = """
tables = ["samples.csv"]

[external]
r1 = "{fq1}"
r2 = "{fq2}"

[tasks.align]
for = ["sample"]
inputs = ["external/r1"]
optional_inputs = ["external/r2"]
outputs = ["bam"]
results = ["bam"]
command = "cat in/external/r? > out/bam"
"""


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    for path in (cluster.directory / name for name in ("A/1.fq", "A/2.fq", "B/1.fq", "B/2.fq")):
        path.parent.mkdir(exist_ok=True)
        path.write_text("reads\n")
    sheet = f"sample,fq1,fq2\nA,A/1.fq,{'' if IS_CONTROL else 'A/2.fq'}\n"
    (cluster.directory / "samples.csv").write_text(sheet)
    run_job(cluster, JOB)
    shutil.rmtree(cluster.directory / "A")
    (cluster.directory / "samples.csv").write_text(sheet + "B,B/1.fq,B/2.fq\n")
    if "align/B/bam" not in run_job(cluster, JOB, "--resume", exit_code=None):
        return "the resume has not run the new sample"


run_scenario(show_bug)
