"""In the first resume of a directory of 0.6.0, moved input paths go unnoticed if every task of the step also changes.

A sample with two lanes moves in/files/reads for the whole step, and the only earlier sample has a new file. The gate
then rejects every sample, and the job exits with 0 without results. The script deletes the manifest's `layout` lines,
which 0.6.0 did not write. With --control, it keeps them.

Duration: 5 s
"""

import re

from scenario import IS_CONTROL, read_tree, run_scenario

JOB = """
tables = ["samples.csv"]
files.reads = "{fastq}"

[tasks.gate]
for = "sample"
inputs = "files/reads"
optional_outputs = "pass"
command = "if [ -s in/files/reads ]; then touch out/pass; fi"

[tasks.align]
for = "sample"
inputs = "gate/pass"
outputs = "o"
results = "o"
command = "echo aligned > out/o"
"""


def show_bug(cluster):
    results = cluster.directory / "results"

    def resume_job(file_names, text):
        """The first letter of a file's name is its sample."""
        for name in file_names:
            (cluster.directory / name).write_text(text)
        rows = "".join(f"{name[0]},{name}\n" for name in file_names)
        (cluster.directory / "samples.csv").write_text("sample,fastq\n" + rows)
        return cluster.run("run", cluster.write_job(JOB), "--results", results, "--resume", exit_code=None)

    cluster.start_scheduler()
    cluster.start_worker()
    resume_job(["A1"], "read\n")
    assert read_tree(results) == {"align/A/o": "aligned\n"}
    if not IS_CONTROL:
        manifest = results / ".handoff/manifest"
        manifest.write_text(re.sub(r"^layout\t.*\n", "", manifest.read_text(), flags=re.MULTILINE))
    process = resume_job(["A1", "B1", "B2"], "other read\n")
    if process.returncode == 0 and "align/A/o" not in read_tree(results):
        return f"the resume exited with 0 and the results {read_tree(results)}"


run_scenario(show_bug)
