"""--rerun-env does not undo --ignore-env for results that descend from adopted tasks.

A job fails and is held. The worker's REF (case 1) or a file that the sheet names (case 2) changes, and the corrected
job takes over `align` with --ignore-env. The user then reverses that choice with --rerun-env. With --control, `align`
delivers its output as a result, which the first resume keeps instead of adopting it.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario, wait_until

JOB = """
tables = ["samples.csv"]
hold_on_failure = "1h"

[tasks.align]
for = ["sample"]
outputs = ["bam"]
results = RESULTS
command = 'echo "$REF $(cat "$fastq")" > out/bam'

[tasks.call]
for = ["sample"]
inputs = ["align/bam"]
outputs = ["vcf"]
results = ["vcf"]
retries = 0
command = 'PROGRAM in/align/bam > out/vcf'
""".replace("RESULTS", '["bam"]' if IS_CONTROL else "[]")


def check_reversed_choice(name):
    with Cluster(worker_count=0) as cluster:
        worker = cluster.start_worker("worker", environment={"REF": "hg19"})
        reads_path = cluster.write_file("S1.fq", "old reads")
        cluster.write_file("samples.csv", f"sample,fastq\nS1,{reads_path}\n")
        cluster.write_file("job.toml", JOB.replace("PROGRAM", "cta"))
        run = ("run", "job.toml", "--results", "out")
        require_exit_code(cluster.run_command(*run), 1)
        if name == "REF":
            worker.kill()
            worker.wait()
            wait_until(lambda: cluster.query_json("workers")[0]["state"] != "active", "the worker is disconnected")
            cluster.start_worker("worker", environment={"REF": "hg38"})
            cluster.wait_for_workers(1)
        else:
            reads_path.write_text("resequenced reads")
        cluster.write_file("job.toml", JOB.replace("PROGRAM", "cat"))
        require_exit_code(cluster.run_command(*run, "--resume", "--ignore-env", name), 0)
        require_exit_code(cluster.run_command(*run, "--resume", "--rerun-env", name), 0)
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "fresh"), 0)
        actual, expected = cluster.read_file("out/call/S1/vcf"), cluster.read_file("fresh/call/S1/vcf")
        if actual != expected:
            return f"--rerun-env {name} exited with 0, but call/S1/vcf is {actual!r} instead of {expected!r}"


run_scenario(lambda: "; ".join(filter(None, map(check_reversed_choice, ["REF", "fastq"]))))
