"""A list `command` that uses a column with two values for one task is accepted, and gets no value.

With --control, the same script is a `command` string, and the job is refused.
"""

import json

from harness import IS_CONTROL, Cluster, run_scenario

SCRIPT = 'echo "capture=$kit" > out/vcf'
JOB = """
tables = ["samples.csv"]
[tasks.call]
for = ["sample"]
outputs = ["vcf"]
results = ["vcf"]
command = %s
"""


def check_column():
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("job.toml", JOB % json.dumps(SCRIPT if IS_CONTROL else ["sh", "-c", SCRIPT]))
        cluster.write_file("samples.csv", "sample,lane,kit\nS1,L1,v6\nS1,L2,v7\n")
        result = cluster.run_command("run", "job.toml", "--results", "out")
        if result.returncode == 0:
            return f"run exited with 0, and the result is {cluster.read_file('out/call/S1/vcf')!r}"


run_scenario(check_column)
