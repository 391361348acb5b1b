"""With rerun = "equivalent", the reader of a task's stderr.log does not run when a resume runs that task.

With --control, the step has rerun = "consistent".
"""

import os

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = """
[tasks.align]
outputs = ["bam"]
results = ["bam"]
keep_logs = true
rerun = "%s"
command = 'echo reads > out/bam; date +%%s.%%N >&2'

[tasks.report]
inputs = ["align/stderr.log"]
outputs = ["summary"]
results = ["summary"]
command = 'cat in/align/stderr.log > out/summary'
"""


def check_resume():
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("job.toml", JOB % ("consistent" if IS_CONTROL else "equivalent"))
        resume = ("run", "job.toml", "--results", "out", "--resume")
        require_exit_code(cluster.run_command(*resume), 0)
        os.remove(cluster.directory / "out/align/bam")
        require_exit_code(cluster.run_command(*resume), 0)
        log, summary = cluster.read_file("out/align/stderr.log"), cluster.read_file("out/report/summary")
        if log != summary:
            return (
                f"--resume exited with 0, but align/stderr.log is {log!r} and report/summary was made from {summary!r}"
            )


run_scenario(check_resume)
