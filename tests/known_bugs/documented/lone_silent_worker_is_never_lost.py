"""A cluster's only worker is never declared lost while it is silent, so its job neither fails nor reports the loss.

With --control, another worker is connected.
"""

import signal

from scenario import IS_CONTROL, holds_within, make_task, run_scenario


def show_bug(cluster):
    cluster.start_scheduler("--lease=1s")
    worker = cluster.start_worker()
    job_id = cluster.submit([make_task("task", "sleep 100")])
    cluster.wait_for_task(job_id, "task", "running")
    if IS_CONTROL:
        cluster.start_worker()
    worker.process.send_signal(signal.SIGSTOP)

    def get_state():
        return next(row["state"] for row in cluster.get_json("workers") if row["name"] == worker.name)

    if not holds_within(lambda: get_state() == "lost", 15):
        return f"the worker has state={get_state()} after 15 leases"


run_scenario(show_bug)
