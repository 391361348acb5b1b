"""`run` exits with 0 although a result was replaced or deleted while the job ran.

Case 1: the user moves a backup of `out/align` back. Case 2: a kept result is a symbolic link to an archived file, and
that file is deleted. With --control, the backup is copied instead, and the link itself is deleted.
"""

import os
import shutil

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario, wait_until

JOB = """
[tasks.align]
outputs = ["bam"]
results = ["bam"]
command = 'echo ALIGN_VERSION > out/bam'

[tasks.call]
outputs = ["vcf"]
results = ["vcf"]
command = 'until [ -e DIRECTORY/continue ]; do sleep 0.1; done; echo CALL_VERSION > out/vcf'
"""


def write_job(cluster, align_version, call_version):
    text = JOB.replace("ALIGN_VERSION", align_version).replace("CALL_VERSION", call_version)
    cluster.write_file("job.toml", text.replace("DIRECTORY", str(cluster.directory)))


def check_exit_code(case):
    with Cluster() as cluster:
        directory = cluster.directory
        result_path = directory / "out/align/bam"
        write_job(cluster, "old", "old")
        continue_path = cluster.write_file("continue", "")
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "out"), 0)
        continue_path.unlink()
        os.rename(directory / "out/align", directory / "backup")
        if case == "link":
            result_path.parent.mkdir()
            result_path.symlink_to(directory / "backup/bam")
        expected = "old" if case == "link" else "new"
        write_job(cluster, expected, "new")
        client = cluster.start_process("client", "run", "job.toml", "--results", "out", "--resume")
        wait_until(lambda: "running for" in cluster.read_file("client.log"), "job 2 runs")
        if case == "link":
            os.remove(result_path if IS_CONTROL else directory / "backup/bam")
        else:
            wait_until(lambda: cluster.query_json("status", 2)["delivered_result_count"], "align/bam is delivered")
            shutil.rmtree(directory / "out/align")
            (shutil.copytree if IS_CONTROL else os.rename)(directory / "backup", directory / "out/align")
        cluster.write_file("continue", "")
        exit_code = client.wait(60)
        actual = result_path.read_text().strip() if result_path.exists() else None
        if exit_code == 0 and actual != expected:
            return f"{case}: run exited with 0, but align/bam is {actual!r} instead of {expected!r}"


run_scenario(lambda: "; ".join(filter(None, map(check_exit_code, ["backup", "link"]))))
