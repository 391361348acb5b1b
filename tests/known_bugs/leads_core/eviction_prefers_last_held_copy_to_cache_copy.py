"""An eviction takes a held job's last copy and keeps a redundant cache copy.

Promise: Held files yield their space when another job needs it, but a redundant cache copy should go first.
w1 has the only copy of a held job's output (40 MB) and a cache copy (30 MB) whose durable copy is on w0. The drain of
w2 copies 30 MB to w1, for which either eviction suffices. --control makes the cache copy the larger of the two.
"""

import time

from cluster import IS_CONTROL, Cluster, exit_with_verdict

HELD_BYTES, CACHE_BYTES = (30000000, 40000000) if IS_CONTROL else (40000000, 30000000)
MOVED_BYTES = 30000001

with Cluster(["--replication", "none"]) as cluster:
    cluster.start_scheduler()
    for name, disk_limit in [("w0", "55MB"), ("w1", "100MB"), ("w2", "100MB")]:
        cluster.start_worker(name, "--cpus", 1, "--disk-limit", disk_limit, "--resource", f"{name}=1")
    cluster.wait_for_workers("w0", "w1", "w2")

    def make_producer(name, worker_name, size_bytes, inputs=()):
        return f"""
[tasks.{name}]
inputs = {list(inputs)}
outputs = ["o"]
disk = "{size_bytes + 1000}"
resources = {{ {worker_name} = 1 }}
command = "head -c {size_bytes} /dev/urandom > out/o"
"""

    held_path = cluster.write_file(
        "held.toml",
        'hold_on_failure = "24h"\n'
        + make_producer("align", "w1", HELD_BYTES)
        + """
[tasks.call]
inputs = ["align/o"]
outputs = ["n"]
results = ["n"]
retries = 0
resources = { w1 = 1 }
command = "exit 1"
""",
    )
    cluster.run_command("run", held_path, "--results", "results")
    other_path = cluster.write_file(
        "other.toml",
        make_producer("reference", "w0", CACHE_BYTES)
        + make_producer("reader", "w1", 1, ["reference/o"])
        + make_producer("moved", "w2", MOVED_BYTES)
        + f"""
[tasks.delay]
inputs = ["reader/o"]
outputs = ["o"]
disk = "1MB"
resources = {{ w0 = 1 }}
command = "{cluster.make_barrier_command("barrier")}; touch out/o"

[tasks.last]
inputs = ["reference/o", "moved/o", "delay/o"]
disk = "1MB"
command = "true"
""",
    )
    result = cluster.run_command("submit", other_path)
    assert result.returncode == 0, result.stderr
    cluster.wait_for_task_state(2, "delay", "running")
    cluster.wait_for_task_state(2, "moved", "done", "finished")
    time.sleep(1)

    def list_copies():
        return {
            name: [
                path[:-33] if not path.endswith("cache") else path[:-39] + " (cache)"
                for size in (HELD_BYTES, CACHE_BYTES, MOVED_BYTES)
                for path in cluster.list_replica_files(name, size)
            ]
            for name in cluster.workers
        }

    print("before the drain:", list_copies())
    assert cluster.list_replica_files("w1", HELD_BYTES) and cluster.list_replica_files("w1", CACHE_BYTES), (
        "w1 lacks a copy"
    )
    print("drain exit code:", cluster.run_command("worker", "drain", "w2", "--wait").returncode)
    time.sleep(1)
    print("after the drain:", list_copies())
    print("held job:", cluster.query_json("status", 1)["notes"], cluster.format_events(1), sep="\n")
    has_held_copy = any(cluster.list_replica_files(name, HELD_BYTES) for name in cluster.workers)

exit_with_verdict(
    not has_held_copy,
    "the drain evicted the held job's last copy, and kept a redundant cache copy",
    "the cache copy was evicted",
)
