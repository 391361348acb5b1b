"""One flipped bit in one worker's `identity` file makes the current state directory unusable for good.

Promise: A failing disk of one worker needs no user action, and only an outdated copy is marked as such.
One bit of `journal_position` in the `identity` file of a stopped worker flips. The worker starts, and is then removed.
The scheduler, whose state directory is current, must still run the job. --control damages nothing.
"""

import re
import time

from cluster import IS_CONTROL, Cluster, exit_with_verdict, holds_within

WORKER_OPTIONS = ["--cpus", 1, "--disk-limit", "1GB"]

with Cluster() as cluster:
    cluster.start_scheduler()
    for name in ["w0", "w1"]:
        cluster.start_worker(name, *WORKER_OPTIONS)
    cluster.wait_for_workers("w0", "w1")
    cluster.run_command("submit", "--array", "1-2", "--", "bash", "-c", cluster.make_barrier_command("barrier"))
    time.sleep(2)
    cluster.kill_worker("w0")
    identity_path = cluster.directory / "w0" / "identity"
    identity = bytearray(identity_path.read_bytes())
    match = re.search(rb"journal_position=(\d+)", identity)
    saved_position = int(match[1])
    if not IS_CONTROL:
        digit = identity[match.start(1)]
        identity[match.start(1)] = max(digit ^ 1 << bit for bit in range(4) if digit ^ 1 << bit <= ord("9"))
        identity_path.write_bytes(identity)
    print(f"journal_position={saved_position} was saved; the file now has {identity.decode().split()[3]}")
    cluster.start_worker("w0", *WORKER_OPTIONS)
    holds_within(lambda: cluster.scheduler.poll() is not None, 8)
    print("scheduler exit code:", cluster.scheduler.poll())
    cluster.kill_worker("w0")
    cluster.kill_scheduler()
    cluster.start_scheduler()
    cluster.write_file("barrier", "")
    holds_within(lambda: cluster.scheduler.poll() is not None, 3)
    has_finished = cluster.scheduler.poll() is None and cluster.wait_for_job_end(1)["state"] == "finished"
    print(f"without that worker: exit_code={cluster.scheduler.poll()}", cluster.read_log("scheduler").splitlines()[-1])

exit_with_verdict(
    not has_finished, "one bit on one worker made the current state directory unusable", "the job finished"
)
