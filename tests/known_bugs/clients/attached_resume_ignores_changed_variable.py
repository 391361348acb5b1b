"""A --resume that attaches ignores changed worker variables, even with --rerun-env.

The client is detached after the first of two results. The worker is restarted with another REF, and the same command
is run with `--resume --rerun-env REF`. With --control, the job is cancelled first, so the resume does not attach.
"""

import signal

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario, wait_until

JOB = """
[tasks.first]
outputs = ["vcf"]
results = ["vcf"]
command = 'echo $REF > out/vcf'

[tasks.second]
inputs = ["first/vcf"]
outputs = ["vcf"]
results = ["vcf"]
command = 'until [ -e DIRECTORY/continue ]; do sleep 0.1; done; echo $REF > out/vcf'
"""


def check_resume():
    with Cluster(worker_count=0) as cluster:
        worker = cluster.start_worker("worker", environment={"REF": "hg19"})
        cluster.write_file("job.toml", JOB.replace("DIRECTORY", str(cluster.directory)))
        run = ("run", "job.toml", "--results", "out")
        client = cluster.start_process("client", *run)
        wait_until(
            lambda: (cluster.query_json("status", 1) or {}).get("delivered_result_count"), "a result is delivered"
        )
        client.send_signal(signal.SIGINT)
        client.wait()
        worker.kill()
        worker.wait()
        wait_until(lambda: cluster.query_json("workers")[0]["state"] != "active", "the worker is disconnected")
        if IS_CONTROL:
            require_exit_code(cluster.run_command("cancel", 1), 0)
        cluster.start_worker("worker", environment={"REF": "hg38"})
        cluster.wait_for_workers(1)
        cluster.write_file("continue", "")
        result = cluster.run_command(*run, "--resume", "--rerun-env", "REF")
        values = [cluster.read_file(f"out/{task}/vcf").strip() for task in ("first", "second")]
        if result.returncode == 0 and values != ["hg38", "hg38"]:
            return (
                f"--resume --rerun-env REF exited with 0, and the results have REF={values}; a fresh run has only hg38"
            )


run_scenario(check_resume)
