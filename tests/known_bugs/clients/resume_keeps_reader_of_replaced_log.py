"""The reader of a task's stderr.log stays current after that task ran again and its log was replaced.

`align` writes the same output on every run, and a run-specific log. `report` reads that log. `align` is delivered
first with --only, and later recomputed with --only. With --control, the first run has no --only.
"""

import os

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = """
[tasks.align]
outputs = ["bam"]
results = ["bam"]
keep_logs = true
command = 'echo reads > out/bam; date +%s.%N >&2'

[tasks.report]
inputs = ["align/stderr.log"]
outputs = ["summary"]
results = ["summary"]
command = 'cat in/align/stderr.log > out/summary'
"""


def check_resume():
    with Cluster() as cluster:
        cluster.write_file("job.toml", JOB)
        resume = ("run", "job.toml", "--results", "out", "--resume")
        require_exit_code(cluster.run_command(*resume, *([] if IS_CONTROL else ["--only", "align"])), 0)
        require_exit_code(cluster.run_command(*resume), 0)
        os.remove(cluster.directory / "out/align/bam")
        require_exit_code(cluster.run_command(*resume, "--only", "align"), 0)
        require_exit_code(cluster.run_command(*resume), 0)
        log, summary = cluster.read_file("out/align/stderr.log"), cluster.read_file("out/report/summary")
        if log != summary:
            return (
                f"--resume exited with 0, but align/stderr.log is {log!r} and report/summary was made from {summary!r}"
            )


run_scenario(check_resume)
