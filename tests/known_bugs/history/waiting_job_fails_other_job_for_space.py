"""A job that fits in half of the disk fails for space while another such job waits for a GPU worker.

Job 1 has 8 samples with `align` (8 MB) and `call` (needs a GPU), so its peak is 8 MB on a 40 MB disk. No GPU worker has
joined yet, so `align` runs ahead. Job 2 is one task of 15 MB. It should wait its turn, and fails instead.
No process is killed. With --control, the GPU worker joins before job 2 is submitted.
"""

import time

from local_cluster import IS_CONTROL, MB, Cluster, run_scenario, wait_until


def run_test():
    with Cluster() as cluster:
        cluster.start_worker("cpu", "--cpus", 2, "--disk-limit", "40MB")
        tasks = []
        for sample in range(8):
            tasks += [
                {
                    "name": f"align/{sample}",
                    "outputs": ["o"],
                    "disk": 8 * MB + 1000,
                    "command": f"head -c {8 * MB} <(yes $HANDOFF_TASK_NAME) > out/o",
                },
                {
                    "name": f"call/{sample}",
                    "inputs": [f"align/{sample}/o"],
                    "resources": {"gpu": 1},
                    "disk": 1000,
                    "command": "true",
                },
            ]
        first_id = cluster.call("submit", cluster.write_job("first", {}, *tasks))["id"]
        wait_until(lambda: cluster.call("status", first_id)["task_counts"]["finished"] >= 3, "align runs ahead")
        time.sleep(2)
        print("job 1 stores", cluster.call("status", first_id)["bytes_stored"], "bytes")
        gpu_options = ("--cpus", 2, "--disk-limit", "40MB", "--resource", "gpu=1")
        if IS_CONTROL:
            cluster.start_worker("gpu", *gpu_options)
        second_file = cluster.write_job(
            "second",
            {},
            {"name": "sort", "outputs": ["o"], "disk": 15 * MB + 1000, "command": f"head -c {15 * MB} <(yes) > out/o"},
        )
        second_id = cluster.call("submit", second_file)["id"]
        if not IS_CONTROL:
            deadline = time.monotonic() + 25
            wait_until(
                lambda: cluster.call("status", second_id)["state"] != "running" or time.monotonic() > deadline,
                "job 2 ends or waits",
            )
            cluster.start_worker("gpu", *gpu_options)
        statuses = [cluster.call("wait", job_id) for job_id in (first_id, second_id)]
        cluster.print_events(second_id)
        print("states:", [status["state"] for status in statuses])
        if errors := [error for status in statuses for error in status["errors"]]:
            return f"a job that fits in half of the disk failed: {errors}"


run_scenario(run_test)
