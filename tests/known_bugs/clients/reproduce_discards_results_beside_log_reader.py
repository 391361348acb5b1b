"""`reproduce` recomputes a current result instead of copying it if an unrelated task reads a log of its ancestor.

With --control, the job has no task that reads the log.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = """
[tasks.align]
outputs = ["bam"]
keep_logs = true
command = "echo reads > out/bam"

[tasks.call]
inputs = ["align/bam"]
outputs = ["vcf"]
results = ["vcf"]
command = "cat /proc/sys/kernel/random/uuid > out/vcf"

[tasks.phase]
inputs = ["align/bam", "call/vcf"]
retries = 0
command = "sleep 1; false"
"""
LOG_READER = '[tasks.multiqc]\ninputs = ["align/stderr.log"]\ncommand = "true"\n'


def show_bug():
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("job.toml", JOB if IS_CONTROL else JOB + LOG_READER)
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "out", is_quiet=True), 1)
        result = cluster.run_command("reproduce", "job.toml", "phase", "--results", "out", "--directory", "debug")
        require_exit_code(result, 0)
        if cluster.read_file("debug/work/in/call/vcf") != cluster.read_file("out/call/vcf"):
            return "the input call/vcf is not the current result that the task has failed on"


run_scenario(show_bug)
