"""If a worker dies before the intent of an S3 export and the rerun's directory lacks a file, that file's upload
without parts stays until the next submit.

With --control, the worker dies after it has written the intent.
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
        fault = Fault("error", "partNumber" if IS_CONTROL else "^PUT .*/exports/")
        bucket.proxy.faults = [fault]
        cluster.start_scheduler("--lease", "1s")
        worker = cluster.start_worker()
        task = make_task("align", "mkdir out/x; echo a > out/x/$HANDOFF_ATTEMPT")
        job_id = cluster.submit([task], "--results", bucket.url)
        wait_until(lambda: fault.hit_count, "the export is blocked")
        worker.kill()
        bucket.proxy.faults = []
        cluster.start_worker()
        cluster.run("wait", job_id)
        holds_within(lambda: not bucket.list_incomplete_uploads(), 30)
        return bucket.list_incomplete_uploads()


if not PROGRAMS["minio"].exists():
    print(f"not checked: {PROGRAMS['minio']} is missing")
    sys.exit(0)
run_scenario(show_bug)
