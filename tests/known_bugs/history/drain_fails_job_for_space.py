"""Draining one of two workers fails a job whose peak fits in half of one disk.

Each of 8 samples has `align` (8 MB) and `sort` (8 MB, a temporary file), with exact `disk` hints, so the peak is 16 MB
on 40 MB disks. The `align` tasks run ahead while `index` runs. The drain then fills the remaining disk with their
outputs, and no `sort` has space. With --control, no worker is drained.
"""

import time

from local_cluster import IS_CONTROL, MB, Cluster, run_scenario, wait_for_file_command, wait_until


def run_test():
    with Cluster("--lease", "4s") as cluster:
        for name in "ab":
            cluster.start_worker(name, "--cpus", 2, "--disk-limit", "40MB")
        write_command = f"head -c {8 * MB} <(yes $HANDOFF_TASK_NAME)"
        tasks = [
            {"name": "index", "outputs": ["o"], "disk": 1000, "command": wait_for_file_command("go") + "; touch out/o"}
        ]
        for sample in range(8):
            tasks += [
                {
                    "name": f"align/{sample}",
                    "outputs": ["o"],
                    "disk": 8 * MB + 1000,
                    "command": f"{write_command} > out/o",
                },
                {
                    "name": f"sort/{sample}",
                    "inputs": ["index/o", f"align/{sample}/o"],
                    "disk": 8 * MB + 1000,
                    "command": f"{write_command} > scratch; sleep 0.3",
                },
            ]
        job_id = cluster.call("submit", cluster.write_job("job", {}, *tasks))["id"]
        wait_until(lambda: cluster.call("status", job_id)["task_counts"]["finished"] >= 5, "5 align tasks finish")
        if not IS_CONTROL:
            cluster.call("worker", "drain", "a")
        time.sleep(3)
        print({row["name"]: (row["state"], row["bytes_stored"]) for row in cluster.call("workers")})
        cluster.write_file("go")
        status = cluster.call("wait", job_id)
        cluster.print_events(job_id)
        if status["state"] != "finished":
            return f"a job with a peak of 16 MB failed on 40 MB disks: {status['errors']}"


run_scenario(run_test)
