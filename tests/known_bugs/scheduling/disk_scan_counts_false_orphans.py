"""B19, C20: `orphan_count` rises without any fault or leak, when a disk scan meets the end of a job.

`--digest-interval` is short, so that the race is likely. `--control` keeps the default.
"""

import time

from cluster import IS_CONTROL, Cluster, exit_with_verdict

with Cluster([] if IS_CONTROL else ["--digest-interval", "10ms"]) as cluster:
    cluster.start_scheduler()
    cluster.start_worker("only", "--cpus", "4")
    cluster.wait_for_workers("only")
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline and "orphans" not in cluster.read_log("only"):
        cluster.run_command("run", "--array", "1-40", "--", "true").check_returncode()
    time.sleep(2)
    orphan_count = cluster.query_json("workers")[0]["orphan_count"]
    exit_with_verdict(orphan_count > 0, f"orphan_count={orphan_count}", "orphan_count=0")
