"""Ctrl-C of `run --local` leaves the incomplete uploads of its exports in the bucket, with their parts.

The command stops its workers at once, and deletes only the store's prefix. No process is left that would abort them.

With --control, the job runs on a cluster and is cancelled.

Requires: minio
Duration: 15 s
"""

import signal

from faulty_proxy import Fault
from scenario import IS_CONTROL, holds_within, make_task, run_scenario, wait_until
from storage_support import start_bucket


def show_bug(cluster):
    bucket = start_bucket(cluster)
    if IS_CONTROL:
        cluster.start_scheduler()
        cluster.start_worker()
    job = cluster.write_job([make_task(f"t{index}", "head -c 20M /dev/zero > out/x") for index in range(3)])
    # The last part of each result is still in flight.
    slow_part = Fault("hold", r"/x\?partNumber=3")
    bucket.proxy.faults = [slow_part]
    client = cluster.spawn("run", "run", job, "--results", f"{bucket.url}/out", *([] if IS_CONTROL else ["--local", 1]))
    wait_until(lambda: slow_part.hit_count == 3)
    cluster.run("cancel", 1) if IS_CONTROL else client.send_signal(signal.SIGINT)
    assert client.wait(120) == 1
    bucket.proxy.faults = []
    if holds_within(lambda: not bucket.list_incomplete_uploads(), 31 if IS_CONTROL else 5):
        return None
    return f"after the cancel, the bucket has incomplete uploads of {sorted(bucket.list_incomplete_uploads())}"


run_scenario(show_bug)
