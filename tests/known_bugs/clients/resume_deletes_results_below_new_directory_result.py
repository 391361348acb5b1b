"""--resume deletes the result of a removed sample, right after it has printed that it is "not removed".

The first job delivers `call/vcf/S1` and `call/vcf/S2`. Then S2 is removed, and the step declares the directory `vcf`
instead of one output per sample. With --control, the step keeps one output per sample.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = """
axes.sample = SAMPLES

[tasks.call]
outputs = ["OUTPUT"]
results = ["*"]
command = 'mkdir -p out/vcf; for name in NAMES; do echo "variants of $name" > out/vcf/$name; done'
"""


def write_job(cluster, samples, output):
    text = JOB.replace("SAMPLES", str(samples)).replace("NAMES", " ".join(samples)).replace("OUTPUT", output)
    cluster.write_file("job.toml", text)


def check_resume():
    with Cluster() as cluster:
        write_job(cluster, ["S1", "S2"], "vcf/{sample}")
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "out"), 0)
        cluster.write_file("out/call/vcf/notes.txt", "written by the user\n")
        write_job(cluster, ["S1"], "vcf/{sample}" if IS_CONTROL else "vcf")
        result = cluster.run_command("run", "job.toml", "--results", "out", "--resume")
        deleted_names = [
            name for name in ("S2", "notes.txt") if not (cluster.directory / "out/call/vcf" / name).exists()
        ]
        if deleted_names:
            return f"--resume exited with {result.returncode} and deleted {deleted_names} in out/call/vcf"


run_scenario(check_resume)
