"""After a cancel, a worker whose `file://` store hangs keeps the job's file, and no worker deletes the job's prefix.

The worker stays `active`, and two others can reach the store. With --control, its mount fails with an error instead.

Requires: /dev/fuse
Duration: 40 s
"""

import contextlib
import time

from scenario import IS_CONTROL, holds_within, make_task, run_scenario, wait_until
from storage_support import PRIVATE_MOUNTS, hang_directory


def show_bug(cluster):
    # The workers share a machine, so with --protect=machine only the store can protect an output.
    cluster.start_scheduler("--lease=2s", "--protect=machine")
    cluster.launchers["affected"] = PRIVATE_MOUNTS
    worker = cluster.start_worker("--resource=affected=1", name="affected")
    cluster.start_worker("--resource=healthy=1", name="healthy-1")
    cluster.start_worker(name="healthy-2")
    store = cluster.directory / "store"
    store.mkdir()
    command = "head -c 5MB /dev/urandom > out/x"
    job = [
        {"name": "campaign", "store": f"file://{store}"},
        make_task("first", command, rerun="never", resources={"healthy": 1}, results=[]),
        make_task("second", command, rerun="never", resources={"affected": 1}, results=[]),
        make_task("merge", "touch out/x", "first/x", "second/x", resources={"unoffered": 1}, results=[]),
    ]

    def list_remains():
        files = [path for entry in cluster.workers.values() for path in entry.list_job_entries() if path.is_file()]
        return [str(path.relative_to(cluster.directory)) for path in files + list(store.glob("[!.]*/*"))]

    with contextlib.ExitStack() as mount:
        mount.enter_context(hang_directory(worker, store))
        if IS_CONTROL:
            mount.close()  # Every access now fails with ENOTCONN.
        job_id = cluster.submit(job)
        cluster.wait_for_task(job_id, "first", "finished")
        wait_until(lambda: len(list_remains()) >= 3, "both outputs and a stored copy exist")
        time.sleep(3)
        cluster.run("cancel", job_id)
        is_clean = holds_within(lambda: not list_remains(), 31)
        states = {row["name"]: row["state"] for row in cluster.get_json("workers")}
        notes = cluster.get_status(job_id)["notes"]
        if not is_clean:
            return f"31 s after the cancel: remains={list_remains()}, notes={notes}, workers={states}"


run_scenario(show_bug)
