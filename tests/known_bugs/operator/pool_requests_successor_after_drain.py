"""With a short time limit, a worker starts its drain before the pool requests its successor, so no worker is active.

--control: the workers have --drain-timeout=1s.
"""

from command_pool import run_pool
from harness import IS_CONTROL, Cluster, report_verdict, run_script, wait_until


def main() -> int:
    options = ["--time-limit=30s", *(["--drain-timeout=1s"] if IS_CONTROL else [])]
    with Cluster() as cluster, run_pool(cluster, "pool", *options, start_delay_seconds=2):
        cluster.start_scheduler()
        cluster.run_command("submit", "--array", "1-100", "--", "sleep", "1", check=True)

        def list_active_addresses() -> list[str]:
            return [worker["address"] for worker in cluster.query_json("workers") if worker["state"] == "active"]

        first_addresses = wait_until(list_active_addresses, 30, "the first worker")
        wait_until(lambda: list_active_addresses() != first_addresses, 40, "the replacement")
        active_count = len(list_active_addresses())
    return report_verdict(active_count == 0, f"active_count={active_count}")


run_script(main)
