"""A scheduler restart makes a finished attempt on a healthy worker run again.

The disk of worker a syncs slowly, so `align` reports its outputs early. Worker b prefetches output x, and syncs it
after a first scheduler restart. The input file of another job evicts x from worker a. After a second restart, the
scheduler rejects the copy on b.
With --control, there is no second restart.
The slow disk is a seccomp filter that delays fsync and fdatasync of large files (x86-64, Linux 5.5 or later).
"""

import signal
import threading
import time

from local_cluster import IS_CONTROL, MB, Cluster, SlowDisk, run_scenario, wait_until


def run_test():
    with Cluster() as cluster:
        release_event = threading.Event()
        disk = SlowDisk(cluster, lambda size_bytes: size_bytes < 10 * MB or release_event.wait())
        cluster.start_worker("a", "--cpus", 2, "--disk-limit", "100MB", "--resource", "gpu=2", wrapper=disk.wrapper)
        cluster.start_worker("b", "--cpus", 2, "--disk-limit", "400MB", "--resource", "license=1")
        job_file = cluster.write_job(
            "job",
            {},
            {
                "name": "align",
                "outputs": ["x", "y"],
                "disk": 70 * MB + 1000,
                "resources": {"gpu": 1},
                "command": f'echo run >> "$SHARED/runs"; sleep 2; '
                f"head -c {25 * MB} <(yes x) > out/x; head -c {45 * MB} <(yes) > out/y",
            },
            {
                "name": "panel",
                "outputs": ["o"],
                "disk": 2 * MB,
                "resources": {"license": 1},
                "command": f"head -c {MB} <(yes) > out/o",
            },
            {
                "name": "call",
                "inputs": ["align/x", "panel/o"],
                "disk": 1000,
                "resources": {"license": 1},
                "command": "true",
            },
            {"name": "merge", "inputs": ["align/y"], "disk": 1000, "resources": {"gpu": 1}, "command": "true"},
        )
        job_id = cluster.call("submit", job_file)["id"]
        wait_until(lambda: len(cluster.get_holders(job_id, "align/x")) == 2, "worker b prefetches align/x", 20)
        time.sleep(1)
        cluster.nodes["a"].send_signal(signal.SIGSTOP)  # Worker b reconnects first.
        cluster.restart_scheduler()
        cluster.wait_for_worker("b", "active")
        cluster.nodes["a"].send_signal(signal.SIGCONT)
        cluster.wait_for_worker("a", "active")
        time.sleep(2)
        cluster.write_file("reference", "x" * (35 * MB))
        other_file = cluster.write_job(
            "other",
            {"files": {"reference": "reference"}},
            {"name": "other", "inputs": ["files/reference"], "disk": 1000, "command": "true"},
        )
        cluster.spawn("other", "submit", other_file)
        wait_until(lambda: cluster.get_holders(job_id, "align/x") == ["b"], "align/x is evicted from worker a", 20)
        if not IS_CONTROL:
            cluster.restart_scheduler()
            for name in "ab":
                wait_until(
                    lambda name=name: cluster.read_file(name + ".log").count("connected to") >= 3, f"{name} reconnects"
                )
        release_event.set()
        status = cluster.call("wait", job_id)
        cluster.print_events(job_id)
        run_count = len(cluster.read_file("runs").split())
        print(f"state={status['state']} run_count={run_count}")
        if run_count > 1:
            return f"align ran {run_count} times, although no worker or replica was lost"


run_scenario(run_test)
