"""After a submitter has died during its upload, `run --resume` attaches to the stopped job and exits with 1.

The job has an uncollected result, so it stays `running`, and the resume does not upload the file that it has.
`--control` resumes before the 60 s timeout. The script takes about 70 s.
"""

import time

from cluster import IS_CONTROL, Cluster, exit_with_verdict, wait_until

with Cluster(["--lease", "2s"]) as cluster:
    cluster.write_file("input", "text\n")
    job = cluster.write_file(
        "job.toml",
        """
[files]
input = "input"

[tasks.independent]
outputs = ["data"]
results = ["data"]
command = "echo a > out/data"

[tasks.consume]
inputs = ["files/input"]
outputs = ["data"]
results = ["data"]
command = "echo b > out/data"
""",
    )
    cluster.start_scheduler()
    submitter = cluster.start_process("run", "run", job, "--results", "results")
    wait_until(lambda: cluster.query_json("jobs"), 20, "the job")
    time.sleep(1)
    submitter.kill()
    cluster.start_worker("worker", "--cpus", "1")
    cluster.wait_for_task_state(1, "independent", "finished")
    time.sleep(0 if IS_CONTROL else 64)
    print(cluster.run_command("jobs").stdout)
    result = cluster.run_command("run", job, "--results", "results", "--resume")
    print(result.stderr[-600:])
    exit_with_verdict(result.returncode != 0, f"the resume has exit code {result.returncode}", "the resume finished")
