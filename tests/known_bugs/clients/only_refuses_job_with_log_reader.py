"""`--only` is refused after another `--only` if any array, even an unselected one, reads a log of their ancestor.

With --control, the job has no array that reads the log.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = """
[tasks.align]
outputs = ["bam"]
keep_logs = true
rerun = "equivalent"
command = "echo reads > out/bam"
"""
ARRAY = '[tasks.{0}]\ninputs = ["align/{1}"]\noutputs = ["x"]\nresults = ["x"]\ncommand = "cp in/align/{1} out/x"\n'


def show_bug():
    with Cluster(worker_count=1) as cluster:
        job = JOB + ARRAY.format("call", "bam") + ARRAY.format("coverage", "bam")
        cluster.write_file("job.toml", job if IS_CONTROL else job + ARRAY.format("multiqc", "stderr.log"))
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "out", "--only", "call"), 0)
        result = cluster.run_command("run", "job.toml", "--results", "out", "--only", "coverage", "--resume")
        if result.returncode != 0:
            return "--only coverage is refused, although align is deterministic and no result descends from its log"


run_scenario(show_bug)
