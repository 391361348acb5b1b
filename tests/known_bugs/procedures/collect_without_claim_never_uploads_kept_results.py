#!/usr/bin/env python3
"""`collect` waits for ever, without a note, if a resumed job needs a kept result and the submitter's claim is absent.

The claim is absent after a restore of the results directory, and for every job of release 0.2.0. The kept result is
intact in the directory, but the collector uploads nothing. `--resume` is refused, and advises `collect`.

Default: the directory is restored from a backup, and `collect --overwrite` continues the job, as its error advises.
--upgrade: $HANDOFF_OLD_BINARY, release 0.2.0, submits the job, and other workers continue it after the upgrade.
--control: the directory is not restored, and the present release submits the job.
"""

import os
import shutil
import signal
import subprocess
import sys

from harness import BINARY, IS_CONTROL, Cluster, report_verdict, run_script, stop_process, wait_until

IS_UPGRADE = "--upgrade" in sys.argv[1:] and not IS_CONTROL
JOB = """
[tasks.align]
outputs = ["bam"]
results = ["bam"]
command = "echo reads > out/bam"

[tasks.call]
inputs = ["align/bam"]
outputs = ["vcf"]
results = ["vcf"]
command = "PREFIX cat in/align/bam > out/vcf"
"""


def main():
    with Cluster(os.path.abspath(os.environ["HANDOFF_OLD_BINARY"]) if IS_UPGRADE else BINARY) as cluster:
        root = cluster.root
        resume = ["run", "job.toml", "--results", "results", "--resume"]
        scheduler = cluster.start_scheduler("state", "--lease", "2s")
        worker = cluster.start_worker("w0")
        cluster.write_file("job.toml", JOB.replace("PREFIX", ""))
        cluster.run_command(*resume, check=True)
        shutil.copytree(root / "results", root / "backup")
        prefix = f"touch {root}/started; until [ -e {root}/release ]; do sleep 0.1; done;"
        cluster.write_file("job.toml", JOB.replace("PREFIX", prefix))
        client = cluster.start_process("run", *resume)
        wait_until(lambda: (root / "started").exists() and "submitted job" in cluster.read_log("run"), 30, "job 2")
        stop_process(client)
        stop_process(worker, signal.SIGKILL)
        if IS_UPGRADE:
            stop_process(scheduler)
            cluster.binary = BINARY
            cluster.start_scheduler("state", "--lease", "2s")
        elif not IS_CONTROL:
            shutil.rmtree(root / "results")
            shutil.copytree(root / "backup", root / "results")
        cluster.start_worker("w1")
        cluster.write_file("release", "")
        options = [] if IS_UPGRADE else ["--overwrite"]
        try:
            result = cluster.run_command("collect", 2, "--results", "results", *options, timeout_seconds=20)
        except subprocess.TimeoutExpired:
            print("notes:", cluster.get_status(2)["notes"])
            return report_verdict(True, "collect has not returned within 20 s")
        print(result.stderr, end="")
    return report_verdict(result.returncode != 0, f"collect exited with {result.returncode}")


run_script(main)
