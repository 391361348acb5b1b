"""Braces in a Path that overrides a [files] entry become placeholders, so another file is uploaded.

With --control, the name has parentheses instead.
"""

from harness import BINARY, IS_CONTROL, Cluster, import_python_client, run_scenario

JOB = """
axes.build = ["hg19"]
files.reference = "default.fa"
[tasks.align]
for = ["build"]
inputs = ["files/reference"]
outputs = ["bam"]
results = ["bam"]
command = 'cat in/files/reference > out/bam'
"""


def check_override():
    handoff = import_python_client()
    problems = []
    with Cluster(worker_count=1) as cluster:
        client = handoff.Client(cluster.directory / "access", program=BINARY)
        job_file = cluster.write_file("job.toml", JOB)
        cluster.write_file("hg19/reference.fa", "another file")
        for index, name in enumerate(("build", "3F2504E0-4F89")):
            path = cluster.write_file(
                f"({name})/reference.fa" if IS_CONTROL else f"{{{name}}}/reference.fa", "expected"
            )
            try:
                client.run_job(job_file, cluster.directory / f"out-{index}", overrides={"files.reference": path})
            except handoff.InvalidJobError as error:
                problems.append(f"{path.parent.name} is refused: {error}")
                continue
            if (text := cluster.read_file(f"out-{index}/align/hg19/bam")) != "expected":
                problems.append(f"{path.parent.name} gives the task {text!r}")
    return "; ".join(problems)


run_scenario(check_override)
