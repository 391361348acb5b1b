"""After a [files] input is touched, a takeover dates an adopted BAM file after its index, which is a kept result.

`align` writes two outputs one second apart. `call` fails, the job is held, the reads are touched, and the corrected
job takes over `align`. With --control, the held job is cancelled first, so that `align` runs again.
"""

import os
import time

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = """
hold_on_failure = "1h"
files.reads = "reads.fq"

[tasks.align]
inputs = ["files/reads"]
outputs = ["header", "bam"]
command = 'echo header > out/header; sleep 1; cat in/files/reads > out/bam'

[tasks.index]
inputs = ["align/bam"]
outputs = ["bai"]
results = ["bai"]
command = 'wc -c < in/align/bam > out/bai'

[tasks.call]
inputs = ["align/header", "align/bam", "index/bai"]
outputs = ["times"]
results = ["times"]
retries = 0
command = '%s -c %%.9Y in/align/bam in/index/bai > out/times'
"""


def check_times():
    with Cluster(worker_count=1) as cluster:
        reads = cluster.write_file("reads.fq", "ACGT\n")
        resume = ("run", "job.toml", "--results", "out", "--resume")
        cluster.write_file("job.toml", JOB % "false")
        require_exit_code(cluster.run_command(*resume), 1)
        time.sleep(0.5)
        os.utime(reads)
        if IS_CONTROL:
            require_exit_code(cluster.run_command("cancel", 1), 0)
        cluster.write_file("job.toml", JOB % "stat")
        require_exit_code(cluster.run_command(*resume), 0)
        bam_time_s, index_time_s = map(float, cluster.read_file("out/call/times").split())
        if index_time_s < bam_time_s:
            return f"`call` got an index that is {bam_time_s - index_time_s:.3f} s older than its BAM file"


run_scenario(check_times)
