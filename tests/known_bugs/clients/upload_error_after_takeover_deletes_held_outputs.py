"""A local error in the upload of the corrected job deletes all outputs of the held job.

The resume takes over first and uploads the corrected [files] directory afterwards. That directory passes through
$TMPDIR, which is full; RLIMIT_FSIZE emulates this. The client cancels the new job, although it has hold_on_failure too.
With --control, the first resume has space.
"""

import os
import resource
import signal

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = """
hold_on_failure = "24h"
files.tools = "tools"

[tasks.measure]
outputs = ["value"]
rerun = "never"
command = 'date +%N | tee -a DIRECTORY/measurements > out/value'

[tasks.report]
inputs = ["measure/value", "files/tools"]
outputs = ["summary"]
results = ["summary"]
retries = 0
command = 'bash in/files/tools/report.sh > out/summary'
"""


def limit_file_size():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1_000_000, 1_000_000))


def check_takeover():
    with Cluster() as cluster:
        cluster.write_file("job.toml", JOB.replace("DIRECTORY", str(cluster.directory)))
        cluster.write_file("tools/report.sh", "cta in/measure/value\n")
        (cluster.directory / "tools/database").write_bytes(os.urandom(2_000_000))
        resume = ("run", "job.toml", "--results", "out", "--resume")
        require_exit_code(cluster.run_command(*resume), 1)
        cluster.write_file("tools/report.sh", "cat in/measure/value\n")
        cluster.run_command(*resume, preexec_fn=None if IS_CONTROL else limit_file_size)
        require_exit_code(cluster.run_command(*resume), 0)
        run_count = len(cluster.read_file("measurements").split())
        if run_count != 1:
            return f'the held output was deleted within its 24 h, and measure (rerun = "never") ran {run_count} times'


run_scenario(check_takeover)
