"""A pool starts one allocation after another for a task that runs longer than their time limit.

Duration: 60 s

--control: the task takes 1 s.
"""

from command_pool import read_worker_pids, run_pool
from harness import IS_CONTROL, Cluster, report_verdict, run_script, wait_until

MAX_ALLOCATION_COUNT = 12


def main() -> int:
    with Cluster() as cluster, run_pool(cluster, "pool", "--time-limit=8s"):
        cluster.start_scheduler()
        job_id = cluster.submit_job(f'[tasks.sleep]\ncommand = "sleep {1 if IS_CONTROL else 60}"\n')

        def count_allocations() -> int:
            return len(read_worker_pids(cluster, "pool"))

        wait_until(
            lambda: count_allocations() > MAX_ALLOCATION_COUNT or cluster.get_status(job_id)["state"] != "running", 90
        )
        allocation_count = count_allocations()
    return report_verdict(allocation_count > MAX_ALLOCATION_COUNT, f"allocation_count={allocation_count}")


run_script(main)
