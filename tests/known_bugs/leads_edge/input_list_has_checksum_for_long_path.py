"""A gathered [files] value whose encoding exceeds 255 bytes is replaced by a checksum in HANDOFF_INPUTS.

With --control, the paths are short.
"""

from urllib.parse import unquote

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = """
tables = ["samples.csv"]
files.reads = "{fastq}"
[tasks.merge]
for = ["sample"]
inputs = ["files/reads"]
outputs = ["inputs.tsv"]
results = ["inputs.tsv"]
command = 'cp "$HANDOFF_INPUTS" out/inputs.tsv'
"""


def check_labels():
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("job.toml", JOB)
        paths = ["sequencing_run_2027/" * (1 if IS_CONTROL else 12) + f"L00{lane}.fq" for lane in (1, 2)]
        for path in paths:
            cluster.write_file(path, path)
        cluster.write_file("samples.csv", "sample,fastq\n" + "".join(f"S1,{path}\n" for path in paths))
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "out"), 0)
        labels = [unquote(line.split("\t")[-1]) for line in cluster.read_file("out/merge/S1/inputs.tsv").splitlines()]
        if labels != paths:
            return f"HANDOFF_INPUTS has the values {labels} for paths of {len(paths[0])} bytes"


run_scenario(check_labels)
