"""After `disks_full`, a drain deletes the last copy of a [files] input that a rerun needs.

`large1` causes `disks_full`. After `align`, the input file has one copy, on worker b, and worker a has no space for it.
The drain of b deletes that copy and exits with 0. One damaged replica then fails the job. With --control, nothing is
drained, and `align` reruns.
"""

from local_cluster import IS_CONTROL, MB, Cluster, run_scenario, wait_for_file_command, wait_until


def run_test():
    with Cluster("--lease", "4s", "--missing-input-timeout", "3s") as cluster:
        for name in "ab":
            cluster.start_worker(name, "--cpus", 2, "--disk-limit", "40MB", "--resource", f"{name}=1")
        cluster.write_file("reads", "x" * (12 * MB))
        large = {
            "outputs": ["flag"],
            "disk": 30 * MB + 1000,
            "resources": {"a": 1},
            "command": f"head -c {30 * MB} <(yes) > scratch; sleep 0.5; touch out/flag",
        }
        job_file = cluster.write_job(
            "job",
            {"files": {"reads": "reads"}},
            {
                "name": "acquire",
                "rerun": "never",
                "outputs": ["o", "flag"],
                "disk": 13 * MB + 1000,
                "command": f"head -c {13 * MB} /dev/urandom > out/o; touch out/flag",
            },
            {"name": "large1", "inputs": ["acquire/flag"], **large},
            {
                "name": "align",
                "inputs": ["files/reads", "large1/flag"],
                "outputs": ["o", "flag"],
                "disk": MB + 1000,
                "resources": {"b": 1},
                "command": f"head -c {MB} in/files/reads > out/o; touch out/flag",
            },
            {
                "name": "slow",
                "inputs": ["align/flag"],
                "outputs": ["flag"],
                "disk": 20 * MB,
                "resources": {"a": 1},
                "command": f"{wait_for_file_command('go')}; touch out/flag",
            },
            {
                "name": "sort",
                "inputs": ["align/o", "slow/flag"],
                "outputs": ["flag"],
                "disk": 1000,
                "command": "touch out/flag",
            },
            {"name": "large2", "inputs": ["sort/flag"], **large},
            {"name": "report", "inputs": ["acquire/o", "large2/flag"], "disk": 1000, "command": "true"},
        )
        job_id = cluster.call("submit", job_file)["id"]
        wait_until(lambda: cluster.get_task_state(job_id, "slow") == "running", "slow starts")
        print("holders of files/reads:", cluster.get_holders(job_id, "files/reads"))
        if not IS_CONTROL:
            cluster.call("worker", "drain", "b")
            deadline = cluster.call("status", job_id)["elapsed_seconds"] + 15
            wait_until(
                lambda: (
                    cluster.nodes["b"].poll() is not None
                    or cluster.call("status", job_id)["elapsed_seconds"] > deadline
                ),
                "the drain ends or waits",
            )
            print(
                f"worker b: exit_code={cluster.nodes['b'].poll()}; holders of files/reads:",
                cluster.get_holders(job_id, "files/reads"),
            )
            cluster.start_worker("c", "--cpus", 2, "--disk-limit", "40MB", "--resource", "b=1")
        for path in cluster.list_replica_paths("?", MB):
            with open(path, "r+b") as replica:
                replica.write(b"Z")
        cluster.write_file("go")
        status = cluster.call("wait", job_id)
        cluster.print_events(job_id)
        if status["state"] != "finished":
            return f"the drain deleted an input that a rerun needs: {status['errors']}"


run_scenario(run_test)
