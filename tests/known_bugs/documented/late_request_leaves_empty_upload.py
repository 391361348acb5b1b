"""If the request that starts an S3 upload takes effect after the cleanup of its cancelled job, that upload stays.

With --control, it takes effect before the cancel.
"""

import contextlib
import sys

from scenario import IS_CONTROL, holds_within, make_task, run_scenario, wait_until

# isort: split
from faulty_proxy import Fault
from object_store import PROGRAMS, Bucket, S3Server


def show_bug(cluster):
    with contextlib.closing(S3Server("minio", cluster.directory / "minio")) as server:
        bucket = Bucket(server)
        cluster.environment |= bucket.environment
        hold = Fault("hold", "partNumber" if IS_CONTROL else r"^POST .*\?uploads")
        bucket.proxy.faults = [hold]
        cluster.start_scheduler()
        cluster.start_worker()
        job_id = cluster.submit([make_task("align", "echo a > out/x")], "--results", bucket.url)
        wait_until(lambda: hold.hit_count, "the export is blocked")
        cluster.run("cancel", job_id)
        if not IS_CONTROL:
            holds_within(bucket.list_incomplete_uploads, 8)
            bucket.proxy.faults = []
            wait_until(bucket.list_incomplete_uploads, "the request takes effect")
        holds_within(lambda: not bucket.list_incomplete_uploads(), 22)
        return bucket.list_incomplete_uploads()


if not PROGRAMS["minio"].exists():
    print(f"not checked: {PROGRAMS['minio']} is missing")
    sys.exit(0)
run_scenario(show_bug)
