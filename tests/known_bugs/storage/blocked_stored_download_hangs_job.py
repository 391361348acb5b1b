"""A download of a stored copy that blocks on one worker stops the job without end, beside an idle healthy worker.

With --control, the store's mount on that worker fails with an error instead of blocking.

Requires: /dev/fuse
Duration: 40 s
"""

import contextlib
import signal
import time

from scenario import IS_CONTROL, holds_within, make_task, read_tree, run_scenario, wait_until
from storage_support import PRIVATE_MOUNTS, hang_directory

TIMEOUT_SECONDS = 35


def show_bug(cluster):
    cluster.start_scheduler("--lease=1s")
    cluster.start_worker("--resource=aligner=1", name="first")
    store, results = cluster.directory / "store", cluster.directory / "results"
    store.mkdir()
    job = [
        {"name": "campaign", "store": f"file://{store}"},
        make_task("align", "echo reads > out/x", resources={"aligner": 1}, results=[]),
        make_task("call", "cp in/align/x out/x", "align/x", resources={"caller": 1}),
    ]
    client = cluster.spawn("client", "run", cluster.write_job(job), "--results", results)
    wait_until(lambda: cluster.get_json("jobs"))
    cluster.wait_for_task(1, "align", "finished")
    cluster.run("worker", "drain", "first", "--wait")  # This moves align/x to the store.

    # The scheduler is paused so that the worker gets no download before its mount hangs.
    cluster.scheduler.send_signal(signal.SIGSTOP)
    cluster.launchers["affected"] = PRIVATE_MOUNTS
    worker = cluster.start_worker("--resource=caller=1", name="affected", wait=False)
    wait_until(lambda: (worker.directory / "identity").exists())
    with contextlib.ExitStack() as mount:
        mount.enter_context(hang_directory(worker, store))
        if IS_CONTROL:
            mount.close()  # Every access now fails with ENOTCONN.
        cluster.scheduler.send_signal(signal.SIGCONT)
        cluster.wait_for_workers(["affected"])
        time.sleep(2)
        cluster.start_worker("--resource=caller=1", name="healthy")
        if holds_within(lambda: client.poll() is not None, TIMEOUT_SECONDS):
            tree = read_tree(results)
            if client.returncode != 0 or tree != {"call/x": "reads\n"}:
                return f"exit_code={client.returncode}, results={tree}"
            return None
        state, notes = cluster.get_tasks(1)["call"]["state"], cluster.get_status(1)["notes"]
        return f"after {TIMEOUT_SECONDS} leases with an idle healthy worker, `call` is {state}, with notes={notes}"


run_scenario(show_bug)
