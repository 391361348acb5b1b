"""After an upgrade, an unchanged --resume of a finished job with a check fails, and the next one replaces its results.

The `check` lines of release 0.4.0 are ignored, so the check runs again, and with it the aligner, whose output has a
date. $HANDOFF_PREVIOUS_BINARY is release 0.4.0. With --control, $HANDOFF_BINARY also does the first run.

Requires: $HANDOFF_PREVIOUS_BINARY
"""

import os

import harness
from harness import IS_CONTROL, Cluster, SetupError, require_exit_code, run_scenario

JOB = """
[tasks.align]
outputs = ["bam"]
command = 'date +%s%N > out/bam'

[tasks.check]
inputs = ["align/bam"]
command = 'test -s in/align/bam'

[tasks.call]
inputs = ["align/bam"]
outputs = ["vcf"]
results = ["vcf"]
command = 'cp in/align/bam out/vcf'
"""
COMMAND = ("run", "job.toml", "--results", "out", "--resume", "--local", "1")


def check_resume():
    present_binary = harness.BINARY
    previous_binary = present_binary if IS_CONTROL else os.environ.get("HANDOFF_PREVIOUS_BINARY")
    if not previous_binary:
        raise SetupError("HANDOFF_PREVIOUS_BINARY is not set")
    with Cluster(worker_count=0) as cluster:
        del cluster.environment["HANDOFF_ACCESS"]
        cluster.write_file("job.toml", JOB)
        harness.BINARY = os.path.abspath(previous_binary)
        require_exit_code(cluster.run_command(*COMMAND), 0)
        harness.BINARY = present_binary
        delivered_text = cluster.read_file("out/call/vcf")
        exit_codes = [cluster.run_command(*COMMAND).returncode for _ in range(2)]
        is_replaced = cluster.read_file("out/call/vcf") != delivered_text
        if any(exit_codes) or is_replaced:
            return f"two unchanged resumes had exit_codes={exit_codes}, and call/vcf has is_replaced={is_replaced}"


run_scenario(check_resume)
