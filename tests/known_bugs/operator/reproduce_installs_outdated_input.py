"""A repeated `reproduce` exits with 0 and installs an input of an earlier version of the job file.

The first command recomputes a/value and fails on b. The user then edits the job, which repairs b and makes a fail.
The repeated command ignores the failure of its job, because DIR/.recomputed still has the outdated a/value.

--control: the second command gets a new directory, and exits with 1.
"""

from harness import IS_CONTROL, Cluster, report_verdict, run_script

JOB = """
[tasks.a]
outputs = ["value"]
retries = 0
command = "{a}"

[tasks.b]
outputs = ["value"]
retries = 0
command = "{b}"

[tasks.call]
inputs = ["a/value", "b/value"]
command = "false"
"""


def main():
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.start_worker("w0")
        cluster.write_file("job.toml", JOB.format(a="echo first-version > out/value", b="false"))
        cluster.run_command("reproduce", "job.toml", "call", "--directory", "debug")
        cluster.write_file("job.toml", JOB.format(a="false", b="echo b > out/value"))
        result = cluster.run_command("reproduce", "job.toml", "call", "--directory", "other" if IS_CONTROL else "debug")
        path = cluster.root / "debug/work/in/a/value"
        content = path.read_text().strip() if path.exists() else None
    return report_verdict(result.returncode == 0, f"exit code {result.returncode}, and in/a/value is {content}")


run_script(main)
