"""In a directory output, a link to a file of /proc is saved as an empty file instead of a copy of its target.

With --control, the link is an output of its own, which is copied completely.
"""

from pathlib import Path

from harness import IS_CONTROL, Cluster, run_scenario

JOB = """
[tasks.record]
outputs = ["%s"]
results = "*"
command = 'mkdir -p out/provenance; ln -s /proc/version out/provenance/kernel'
"""


def check_link():
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("job.toml", JOB % ("provenance/kernel" if IS_CONTROL else "provenance"))
        result = cluster.run_command("run", "job.toml", "--results", "out")
        expected_text = Path("/proc/version").read_text()
        if result.returncode == 0 and (text := cluster.read_file("out/record/provenance/kernel")) != expected_text:
            return f"run exited with 0, and the copy has {len(text)} of {len(expected_text)} bytes"


run_scenario(check_link)
