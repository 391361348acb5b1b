"""Idle peer connections exhaust a worker's descriptors. It then drops intact replicas, and the job fails.

120 workers with a hard limit of 224 descriptors run an all-to-all exchange of small files. That is the ratio of about
550 workers with `ulimit -n 1024`, because a worker keeps up to 512 idle connections and accepts any number.
--control: the same job with a hard limit of 1,024.
"""

import sys

from transfer_cluster import IS_CONTROL, Cluster, report_verdict, wait_until

WORKER_COUNT = 120


def main():
    limit = 1024 if IS_CONTROL else 224
    indexes = range(WORKER_COUNT)
    with Cluster() as cluster:
        for index in indexes:
            cluster.start_worker(f"worker{index}", disk_limit="200MiB", descriptor_limit=(limit, limit))
        cluster.wait_for_workers(WORKER_COUNT)
        tasks = [
            {
                "name": f"producer{producer}",
                "array": "producer",
                "outputs": [str(index) for index in indexes],
                "command": f"sleep 1; for i in {{0..{WORKER_COUNT - 1}}}; do echo {producer} $i > out/$i; done",
            }
            for producer in indexes
        ]
        tasks += [
            {
                "name": f"consumer{consumer}",
                "array": "consumer",
                "outputs": ["o"],
                "results": ["o"],
                "inputs": [f"producer{index}/{consumer}" for index in indexes],
                "command": "sleep 1; cat in/*/* > out/o",
            }
            for consumer in indexes
        ]
        client = cluster.start_process("run", "run", cluster.write_job(tasks), "--results", "results")
        wait_until(lambda: client.poll() is not None, 130, 0.5)
        status = cluster.query_json("status", 1)
        drop_count = cluster.read_log("scheduler").count("dropped its corrupt or missing replica")
        print(*status["errors"][:1])
    return report_verdict(
        status["state"] != "finished" or status["attempt_count"] > len(tasks),
        f"limit={limit} state={status['state']} elapsed_seconds={status['elapsed_seconds']:.0f} "
        f"attempt_count={status['attempt_count']} for {len(tasks)} tasks, "
        f"dropped_replica_count={drop_count}",
    )


if __name__ == "__main__":
    sys.exit(main())
