"""After the project directory was renamed, a --resume that attaches uploads [files] from their old paths.

The resume has just read and hashed the file at its new path. Then the only worker is replaced, so the file must be
uploaded again. With --control, the directory keeps its name.
"""

import shutil
import signal

from harness import IS_CONTROL, Cluster, run_scenario, wait_until

JOB = """
files.reads = "reads.fq"
[tasks.align]
inputs = ["files/reads"]
outputs = ["bam"]
results = ["bam"]
command = 'touch "%s/started"; until [ -e "%s/gate" ]; do sleep 0.1; done; cat in/files/reads > out/bam'
"""


def check_upload():
    with Cluster(worker_count=1) as cluster:
        project = cluster.directory / "project"
        cluster.write_file("project/job.toml", JOB % (cluster.directory, cluster.directory))
        cluster.write_file("project/reads.fq", "ACGT\n")
        command = ("run", "job.toml", "--results", "out", "--resume")
        run = cluster.start_process("run", *command, cwd=project)
        wait_until(lambda: "submitted job" in cluster.read_file("run.log"), "the job is submitted")
        wait_until((cluster.directory / "started").exists, "the task has started")
        run.send_signal(signal.SIGINT)
        run.wait(10)
        if not IS_CONTROL:
            project = project.rename(cluster.directory / "renamed")
        resume = cluster.start_process("resume", *command, cwd=project)
        wait_until(lambda: "attaching" in cluster.read_file("resume.log"), "the resume has attached")
        cluster.workers["worker-0"].kill()
        cluster.workers["worker-0"].wait()
        shutil.rmtree(cluster.directory / "worker-0", ignore_errors=True)
        cluster.start_worker("worker-1")
        cluster.write_file("gate", "")
        resume.wait(120)
        print(cluster.read_file("resume.log")[-900:])
        if resume.returncode != 0:
            return f"the resume exited with {resume.returncode}, although reads.fq is unchanged beside its job file"


run_scenario(check_upload)
