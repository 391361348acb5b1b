"""`worker drain NAME` on a lost worker exits with 0 and does nothing.

Promise: `worker drain NAME` has the worker exit, or else must report that it did not.
w0 is cut off (SIGSTOP) until it is `lost`. The operator drains it, and it returns. --control drains it during the same
outage, but before it is `lost`.
"""

import signal

from cluster import IS_CONTROL, Cluster, exit_with_verdict, holds_within, wait_until

with Cluster() as cluster:
    cluster.start_scheduler()
    for name in ["w0", "w1"]:
        cluster.start_worker(name, "--cpus", 1, "--disk-limit", "1GB")
    cluster.wait_for_workers("w0", "w1")
    cluster.workers["w0"].send_signal(signal.SIGSTOP)
    if IS_CONTROL:
        result = cluster.run_command("worker", "drain", "w0")
    wait_until(lambda: cluster.get_worker_states()["w0"] in ("lost", "drained"), 40, "the loss of w0")
    if not IS_CONTROL:
        result = cluster.run_command("worker", "drain", "w0")
    print(f"exit_code={result.returncode} stderr={result.stderr!r}\n{result.stdout}", end="")
    cluster.workers["w0"].send_signal(signal.SIGCONT)
    has_exited = holds_within(lambda: cluster.workers["w0"].poll() is not None, 15)
    print("after its return:", cluster.get_worker_states())

exit_with_verdict(
    result.returncode == 0 and not has_exited,
    "the command exited with 0, and the worker is active again",
    "the worker was drained, or the command failed",
)
