"""Stopping the worker with the large disk fails a running job within seconds, and deletes its outputs.

The worker holds a 100 MB output that fits on no other worker. docs/deployment.md promises for `systemctl restart`:
"It waits for the whole --drain-timeout ... The files stay for the next start", and a drain "loses no work". Instead the
scheduler treats the job as too large after half a lease and fails it. The drain then completes with exit code 0.

--control: the worker is not restarted.
"""

import time

from harness import IS_CONTROL, Cluster, list_files, report_verdict, run_script, stop_process, wait_until

JOB = """
[tasks.align]
outputs = ["reads"]
disk = "110MB"
command = "touch ROOT/started; sleep 2; head -c 100000000 /dev/urandom > out/reads"

[tasks.call]
inputs = ["align/reads"]
outputs = ["size"]
results = ["size"]
disk = "1MB"
command = "wc -c < in/align/reads > out/size"
"""


def main():
    with Cluster() as cluster:
        cluster.start_scheduler()
        large_worker = cluster.start_worker("large")
        cluster.start_worker("small", disk_limit="64MiB")
        job_id = cluster.submit_job(JOB.replace("ROOT", str(cluster.root)))
        wait_until((cluster.root / "started").exists, 30, "the start of the first task")
        if not IS_CONTROL:
            start_time = time.monotonic()
            exit_code = stop_process(large_worker)
            print(
                f"the large worker exited with {exit_code} after {time.monotonic() - start_time:.0f} s, with the files",
                list_files(cluster.root / "large/jobs"),
            )
            cluster.start_worker("large")
        result = cluster.run_command("collect", job_id, "--results", "results")
        print(result.stderr, end="")
    return report_verdict(result.returncode != 0, f"collect exited with {result.returncode}")


run_script(main)
