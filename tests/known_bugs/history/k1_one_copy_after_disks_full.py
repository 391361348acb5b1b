"""After `disks_full`, a 1 kB rerun="never" output is read with one copy although both disks have space.

`large1` and `large2` each need most of one disk, so the job gives up second copies. Between them, `token` writes 1 kB.
The loss of one worker then fails the job. With --control, `large1` and `large2` are small.
"""

import shutil
import time

from local_cluster import IS_CONTROL, MB, Cluster, run_scenario, wait_for_file_command, wait_until


def run_test():
    with Cluster("--lease", "4s", "--missing-input-timeout", "3s") as cluster:
        for name in "ab":
            cluster.start_worker(name, "--cpus", 2, "--disk-limit", "40MB")
        large_bytes = (1 if IS_CONTROL else 30) * MB
        large = {
            "outputs": ["flag"],
            "disk": large_bytes + 1000,
            "command": f"head -c {large_bytes} <(yes) > scratch; sleep 0.5; touch out/flag",
        }
        job_file = cluster.write_job(
            "job",
            {},
            {
                "name": "acquire",
                "rerun": "never",
                "outputs": ["o", "flag"],
                "disk": 12 * MB + 1000,
                "command": f"head -c {12 * MB} /dev/urandom > out/o; touch out/flag",
            },
            {"name": "large1", "inputs": ["acquire/flag"], **large},
            {
                "name": "token",
                "rerun": "never",
                "inputs": ["large1/flag"],
                "outputs": ["o"],
                "disk": 2000,
                "command": "head -c 1000 /dev/urandom > out/o",
            },
            {
                "name": "slow",
                "inputs": ["token/o"],
                "outputs": ["flag"],
                "disk": 1000,
                "command": f"{wait_for_file_command('go')}; touch out/flag",
            },
            {"name": "large2", "inputs": ["slow/flag"], **large},
            {"name": "report", "inputs": ["acquire/o", "token/o", "large2/flag"], "disk": 1000, "command": "true"},
        )
        job_id = cluster.call("submit", job_file)["id"]
        wait_until(lambda: cluster.get_task_state(job_id, "slow") == "running", "slow starts")
        time.sleep(5)
        holders = cluster.get_holders(job_id, "token/o")
        usage = {row["name"]: row["bytes_stored"] for row in cluster.call("workers")}
        print(f"5 s after its consumer started, token/o has holders={holders}; bytes_stored={usage}")
        cluster.kill_node(holders[0])
        shutil.rmtree(cluster.get_path(holders[0]))
        cluster.start_worker(holders[0])
        cluster.write_file("go")
        status = cluster.call("wait", job_id)
        cluster.print_events(job_id)
        if status["state"] != "finished":
            return f"one lost worker failed the job: {status['errors']}"


run_scenario(run_test)
