"""After an upgrade from 0.4.0, the edit of a task whose cell names its own result is refused until that is deleted.

With --control, this release runs the first job too.

Requires: $HANDOFF_0_4_0_BINARY
"""

import os
import subprocess

from scenario import BINARY, IS_CONTROL, run_scenario


def show_bug(cluster):
    results = cluster.directory / "results"
    (cluster.directory / "samples.csv").write_text(f"sample,bam\nS1,{results}/align/S1/x\n")

    def run_version(binary, version):
        job = cluster.write_job(f"""tables = ["samples.csv"]
            [tasks.align]
            for = ["sample"]
            outputs = ["x"]
            results = ["x"]
            command = "echo {version} > out/x" """)
        options = ["--results", results, "--local", "1", "--resume", "--ignore-env", "*"]
        return subprocess.run([binary, "run", job, *options], capture_output=True, text=True, check=False)

    run_version(BINARY if IS_CONTROL else os.environ["HANDOFF_0_4_0_BINARY"], 1).check_returncode()
    if (result := run_version(BINARY, 2)).returncode != 0:
        return f"the resume exited with {result.returncode}: {result.stderr.strip()}"


run_scenario(show_bug)
