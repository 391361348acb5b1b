"""A batch whose header has another letter case outdates the results of every other batch in the results directory.

One job file runs on two sheets with different samples, headed `Sample` and `sample`. An unchanged --resume of the first
batch then recomputes and replaces its results, and that outdates the second batch, without end. Release 0.4.0 keeps
them. With --control, both headers are `Sample`.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = """
tables = ["SHEET"]

[tasks.align]
for = ["sample"]
outputs = ["bam"]
results = ["bam"]
command = 'echo $sample $(date +%s%N) > out/bam'
"""


def check_batches():
    with Cluster(worker_count=1) as cluster:
        for name, header, sample in (("first", "Sample", "S1"), ("second", "Sample" if IS_CONTROL else "sample", "S2")):
            cluster.write_file(f"{name}.csv", f"{header},lane\n{sample},1\n")
            cluster.write_file(f"{name}.toml", JOB.replace("SHEET", f"{name}.csv"))
            require_exit_code(cluster.run_command("run", f"{name}.toml", "--results", "out"), 0)
        delivered_text = cluster.read_file("out/align/S1/bam")
        require_exit_code(cluster.run_command("run", "first.toml", "--results", "out", "--resume"), 0)
        if cluster.read_file("out/align/S1/bam") != delivered_text:
            return "an unchanged --resume recomputed and replaced align/S1/bam"


run_scenario(check_batches)
