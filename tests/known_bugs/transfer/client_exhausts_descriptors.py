"""`handoff run` exhausts the default soft limit of 1,024 descriptors on a cluster with a few hundred workers.

Default: 160 workers and 4,000 small [files]. The upload fails, and the client cancels the job.
--results: 320 workers and 6,000 small results. The collector exits with code 1.
--control: the same job with a soft limit of 8,192.
"""

import resource
import sys

from transfer_cluster import IS_CONTROL, Cluster, report_verdict


def main():
    checks_results = "--results" in sys.argv
    worker_count = 320 if checks_results else 160
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    soft_limit = 8192 if IS_CONTROL else 1024
    with Cluster() as cluster:
        for index in range(worker_count):
            cluster.start_worker(f"worker{index}", "--no-sync", disk_limit="200MiB")
        cluster.wait_for_workers(worker_count)
        if checks_results:
            job = cluster.write_job(
                {"name": f"task{index}", "outputs": ["o"], "results": ["o"], "command": f"echo {index} > out/o"}
                for index in range(6000)
            )
        else:
            (cluster.directory / "data").mkdir()
            for index in range(4000):
                (cluster.directory / "data" / str(index)).write_text(f"{index}\n")
            job = cluster.write_job(
                ({"name": f"task{index}", "inputs": [f"files/f{index}"], "command": ["true"]} for index in range(4000)),
                files={f"f{index}": f"data/{index}" for index in range(4000)},
            )
        client = cluster.start_process(
            "run", "run", job, "--results", "results", descriptor_limit=(soft_limit, hard_limit)
        )
        exit_code = client.wait(140)
        log = cluster.read_log("run")
        print("\n".join(log.splitlines()[-3:]))
        state = cluster.query_json("status", 1)["state"]
    assert exit_code == 0 or "Too many open files" in log, "the client failed for another reason"
    return report_verdict(
        exit_code != 0,
        f"worker_count={worker_count} soft_limit={soft_limit} "
        f"hard_limit={hard_limit} exit_code={exit_code} job_state={state}",
    )


if __name__ == "__main__":
    sys.exit(main())
