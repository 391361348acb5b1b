"""`handoff collect` makes no progress from a worker whose disk reads 20 MB/s, because queued reads time out.

300 results of 3 MiB are not in the page cache. The disk can read all of them in 47 s.
--peer: a second worker joins. Its copies time out too, the holder counts as unreachable, and finished tasks rerun.
--control: the same disk and the same bytes in 30 results.

Requires root, for a loop device and a cgroup. On a virtual machine with free page reporting the worker reads with
O_DIRECT, so a read that has timed out is wasted. On other machines the script evicts the results from the page cache
every second, as a worker with little free memory would.

Requires: mkfs.ext4 /dev/loop-control
Duration: 130 s
"""

import sys
import time
from pathlib import Path

from transfer_cluster import (
    IS_CONTROL,
    Cluster,
    evict_cached_pages,
    limit_disk_reads,
    mount_disk,
    report_verdict,
    wait_until,
)

READ_BYTES_PER_SECOND = 20_000_000
TOTAL_BYTES = 900 << 20
TIMEOUT_SECONDS = 120


def has_free_page_reporting():
    path = Path("/sys/module/page_reporting/parameters/page_reporting_order")
    return path.exists() and 0 <= int(path.read_text()) <= 10


def main():
    result_count = 30 if IS_CONTROL else 300
    with Cluster() as cluster:
        disk = mount_disk(cluster, "disk", 3 << 30)
        holder = cluster.start_worker("holder", "--directory", disk / "holder", cpus=1)
        cluster.wait_for_workers(1)
        # The pause leaves the disk idle before the last output, as in a job that is limited by CPU time.
        tasks = [
            {
                "name": f"task{index}",
                "outputs": ["o"],
                "results": ["o"],
                "command": f"sleep {2 * (index >= result_count - 2)}; "
                f"head -c {TOTAL_BYTES // result_count} /dev/urandom > out/o",
            }
            for index in range(result_count)
        ]
        cluster.run_command("submit", cluster.write_job(tasks)).check_returncode()
        assert wait_until(lambda: cluster.query_json("status", 1)["state"] == "collecting", 50, 0.3)
        evict_cached_pages(disk / "holder" / "jobs")
        limit_disk_reads(cluster, holder, disk, READ_BYTES_PER_SECOND)
        start_time = time.monotonic()
        collector = cluster.start_process("collect", "collect", 1, "--results", "results")
        if "--peer" in sys.argv:
            time.sleep(3)
            cluster.start_worker("peer")
        while collector.poll() is None and time.monotonic() < start_time + TIMEOUT_SECONDS:
            time.sleep(1)
            if not has_free_page_reporting():
                evict_cached_pages(disk / "holder" / "jobs")
        seconds = time.monotonic() - start_time
        status = cluster.query_json("status", 1)
        print(*[line for line in cluster.read_log("collect").splitlines() if "cannot" in line][-1:])
        print(*[line for line in cluster.read_log("scheduler").splitlines() if "gets no tasks" in line], sep="\n")
    return report_verdict(
        status["state"] != "finished" or status["rerun_count"] > 0,
        f"{status['delivered_result_count']} of {result_count} results after {seconds:.0f} s with "
        f"rerun_count={status['rerun_count']}; the disk can read them in {TOTAL_BYTES / READ_BYTES_PER_SECOND:.0f} s",
    )


if __name__ == "__main__":
    sys.exit(main())
