"""After one member of a swarm stops, the others download a large part of the object a second time.

Nine workers read one object of 100 MiB over links of 25 MB/s. The busiest member is paused with SIGSTOP, as a machine
that has lost power. Up to three jobs are tried. --kill uses SIGKILL instead.
The scheduler's own changes of source have the same effect, without a fault.
--control: the same fault with an object of 60 MiB, which is too small for a swarm.
"""

import signal
import sys
import time

from transfer_cluster import IS_CONTROL, Cluster, report_verdict, start_proxied_worker, wait_until

WORKER_COUNT = 10
SIZE_BYTES = (60 if IS_CONTROL else 100) << 20
MAX_RATIO = 1.4


def measure_ratios():
    """Returns the bytes that each worker has received, over the size of the object."""
    with Cluster() as cluster:
        proxies = [
            start_proxied_worker(cluster, f"worker{index}", "--resource", f"slot{index}=1")
            for index in range(WORKER_COUNT)
        ]
        for proxy in proxies:
            proxy.bytes_per_second = 25e6
        cluster.wait_for_workers(WORKER_COUNT)
        tasks = [
            {
                "name": "producer",
                "resources": {"slot0": 1},
                "outputs": ["o"],
                "command": f"head -c {SIZE_BYTES} /dev/urandom > out/o",
            }
        ]
        tasks += [
            {"name": f"consumer{index}", "resources": {f"slot{index}": 1}, "inputs": ["producer/o"], "command": "true"}
            for index in range(1, WORKER_COUNT)
        ]
        cluster.run_command("submit", cluster.write_job(tasks)).check_returncode()
        assert wait_until(lambda: proxies[0].reply_bytes > 0.4 * SIZE_BYTES, 15, 0.01)
        index = max(range(1, WORKER_COUNT), key=lambda index: proxies[index].reply_bytes)
        cluster.workers[f"worker{index}"].send_signal(signal.SIGKILL if "--kill" in sys.argv else signal.SIGSTOP)
        expected_count = WORKER_COUNT - 1
        assert wait_until(lambda: cluster.query_json("status", 1)["task_counts"]["finished"] >= expected_count, 35, 0.3)
        time.sleep(1.5)  # The counters arrive with the next heartbeat.
        return sorted(round(worker["bytes_received"] / SIZE_BYTES, 2) for worker in cluster.query_json("workers"))


def main():
    max_ratio = 0
    for _ in range(3):
        ratios = measure_ratios()
        print(ratios)
        max_ratio = max(max_ratio, *ratios)
        if max_ratio > MAX_RATIO:
            break
    return report_verdict(max_ratio > MAX_RATIO, f"a worker received up to {max_ratio} times the object's size")


if __name__ == "__main__":
    sys.exit(main())
