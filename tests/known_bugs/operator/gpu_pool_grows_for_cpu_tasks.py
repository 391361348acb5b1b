"""While a pool without GPUs is at --max-workers, a pool with GPUs starts workers for tasks that need none.

--control: the pool without GPUs has a worker for each task.
"""

from command_pool import read_worker_pids, run_pool
from harness import IS_CONTROL, Cluster, report_verdict, run_script, wait_until


def main() -> int:
    with Cluster() as cluster, run_pool(cluster, "cpu", max_workers=4 if IS_CONTROL else 1):
        cluster.start_scheduler()
        cluster.run_command("submit", "--array", "1-4", "--", "sleep", "60", check=True)
        expected_count = 4 if IS_CONTROL else 1
        wait_until(lambda: len(cluster.query_json("workers")) == expected_count, 30, "the workers without GPUs")
        with run_pool(cluster, "gpu", "--resource=gpu=1", max_workers=3):
            # The first allocation is the one from which the pool learns what its workers offer.
            has_grown = bool(wait_until(lambda: len(read_worker_pids(cluster, "gpu")) > 1, 10))
    return report_verdict(has_grown, f"has_grown={has_grown}")


run_script(main)
