"""`orphan_count` rises only for a leak."""

from harness import wait_until


def test_scan_during_the_end_of_a_job_counts_no_orphans(start_cluster):
    cluster = start_cluster(1, cpus=8, scheduler_arguments=("--digest-interval", "1ms"))
    (worker,) = cluster.workers.values()
    for _ in range(12):
        cluster.run("run", "--array", "1-16", "--", "true")
    wait_until(lambda: not worker.list_job_entries())
    assert cluster.get_json("workers")[0]["orphan_count"] == 0
