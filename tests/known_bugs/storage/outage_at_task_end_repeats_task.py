"""A storage outage of 8 s discards a task that has succeeded, if the task lists a URL in [external].

The worker checks the URL's version after the command, gives up after 5 s, and deletes the outputs. The task, which has
`rerun = "never"` and no retries, then runs again from its start.

With --control, the outage ends before the command does.

Requires: minio
Duration: 15 s
"""

import time

from faulty_proxy import Fault
from scenario import IS_CONTROL, make_task, make_wait_command, run_scenario, wait_until
from storage_support import start_bucket


def show_bug(cluster):
    bucket = start_bucket(cluster)
    bucket.put_object("reference.fa", ">chr1\n")
    cluster.start_scheduler()
    cluster.start_worker()
    cluster.start_worker()
    gate, run_log = cluster.directory / "gate", cluster.directory / "runs"
    command = f"echo started >> {run_log}; {make_wait_command(gate)}; echo done > out/x"
    job = [
        {"external": {"reference": f"{bucket.url}/reference.fa"}},
        make_task("t", command, "external/reference", rerun="never"),
    ]
    job_id = cluster.submit(job, "--results", f"file://{cluster.directory}/results")
    wait_until(run_log.exists)
    bucket.proxy.faults = [Fault("error")]
    if not IS_CONTROL:
        gate.touch()
    time.sleep(8)
    bucket.proxy.faults = []
    gate.touch()
    cluster.run("wait", job_id)
    run_count = len(run_log.read_text().splitlines())
    return run_count > 1 and f"the command of the never-task ran to its end {run_count} times, each with exit code 0"


run_scenario(show_bug)
