"""A `file://` mount that hangs on one of three workers stops the job without end, and `status` gives no cause.

The blocked order exports a result. A write to the store blocks likewise.
With --control, the mount on that worker fails with an error instead of blocking.

Requires: /dev/fuse
Duration: 40 s
"""

import contextlib

from scenario import IS_CONTROL, holds_within, make_task, read_tree, run_scenario
from storage_support import PRIVATE_MOUNTS, hang_directory

TIMEOUT_SECONDS = 35


def show_bug(cluster):
    cluster.start_scheduler("--lease=1s")
    cluster.launchers["affected"] = PRIVATE_MOUNTS
    worker = cluster.start_worker("--resource=aligner=1", name="affected")
    cluster.start_worker(name="healthy-1")
    cluster.start_worker(name="healthy-2")
    shared = cluster.directory / "shared"
    shared.mkdir()
    results = shared / "results"
    align = make_task("align", "echo reads > out/x", resources={"aligner": 1})

    with contextlib.ExitStack() as mount:
        mount.enter_context(hang_directory(worker, shared))
        if IS_CONTROL:
            mount.close()  # Every access now fails with ENOTCONN.
        client = cluster.spawn("client", "run", cluster.write_job([align]), "--results", f"file://{results}")
        if holds_within(lambda: client.poll() is not None, TIMEOUT_SECONDS):
            tree = read_tree(results)
            if client.returncode != 0 or tree != {"align/x": "reads\n"}:
                return f"exit_code={client.returncode}, results={tree}"
            return None
        status = cluster.get_status(1)
        return f"after {TIMEOUT_SECONDS} leases the job is {status['state']}, with notes={status['notes']}"


run_scenario(show_bug)
