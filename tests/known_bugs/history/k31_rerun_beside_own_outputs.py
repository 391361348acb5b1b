"""A job whose peak fits on one disk with exact `disk` hints fails for space after one replica is damaged.

`split` writes two outputs of 15 MB on a 40 MB disk. One replica is damaged, so `split` reruns, and needs 30 MB beside
its own intact output, which the rerun would replace. With --control, no replica is damaged.
"""

from local_cluster import IS_CONTROL, MB, Cluster, run_scenario, wait_for_file_command, wait_until


def run_test():
    with Cluster("--lease", "4s") as cluster:
        cluster.start_worker("a", "--cpus", 2, "--disk-limit", "40MB")
        job_file = cluster.write_job(
            "job",
            {},
            {
                "name": "split",
                "outputs": ["x", "y", "flag"],
                "disk": 30 * MB + 10000,
                "command": (
                    f"head -c {15 * MB} <(yes x) > out/x; head -c {15 * MB + 1} <(yes y) > out/y; touch out/flag"
                ),
            },
            {
                "name": "slow",
                "inputs": ["split/flag"],
                "outputs": ["flag"],
                "disk": 1000,
                "command": f"{wait_for_file_command('go')}; touch out/flag",
            },
            {"name": "merge", "inputs": ["split/x", "split/y", "slow/flag"], "disk": 1000, "command": "true"},
        )
        job_id = cluster.call("submit", job_file)["id"]
        wait_until(lambda: cluster.get_task_state(job_id, "split") == "finished", "split ends")
        if not IS_CONTROL:
            with open(cluster.list_replica_paths("a", 15 * MB)[0], "r+b") as replica:
                replica.write(b"Z")
        cluster.write_file("go")
        status = cluster.call("wait", job_id)
        cluster.print_events(job_id)
        if status["state"] != "finished":
            return f"a job with a peak of 30 MB failed on a 40 MB disk: {status['errors']}"


run_scenario(run_test)
