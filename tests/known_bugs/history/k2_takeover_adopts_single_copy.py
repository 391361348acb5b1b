"""After a scheduler restart, a takeover adopts a rerun="never" output whose second copy was evicted.

Another job evicts one of the two held copies. The scheduler restarts, and so forgets the eviction. The holder of the
remaining copy loses power just before the resume, which adopts the output and then fails. With --control, the scheduler
does not restart, and the resume runs the task again, as documented.
"""

import shutil

from local_cluster import IS_CONTROL, MB, Cluster, SetupError, run_scenario, wait_for_file_command, wait_until


def run_test():
    with Cluster("--missing-input-timeout", "3s") as cluster:
        for name in "ab":
            cluster.start_worker(name, "--cpus", 2, "--disk-limit", "40MB")
        job_file = cluster.write_job(
            "job",
            {"hold_on_failure": "1h"},
            {
                "name": "acquire",
                "rerun": "never",
                "outputs": ["o"],
                "disk": 12 * MB + 1000,
                "command": f"head -c {12 * MB} /dev/urandom > out/o",
            },
            {
                "name": "report",
                "inputs": ["acquire/o"],
                "outputs": ["o"],
                "results": ["o"],
                "disk": 1000,
                "retries": 0,
                "command": 'test -e "$SHARED/fixed"; wc -c < in/acquire/o > out/o',
            },
        )
        held_id = cluster.call("run", job_file, "--results", "out")["id"]
        other_file = cluster.write_job(
            "other",
            {},
            {"name": "large", "outputs": ["o"], "disk": 30 * MB + 1000, "command": f"head -c {30 * MB} <(yes) > out/o"},
            {"name": "slow", "inputs": ["large/o"], "disk": 1000, "command": wait_for_file_command("go")},
        )
        other_id = cluster.call("submit", other_file)["id"]
        wait_until(lambda: cluster.get_task_state(other_id, "slow") == "running", "the other job holds 30 MB")
        if not IS_CONTROL:
            cluster.restart_scheduler()
            for name in "ab":
                cluster.wait_for_worker(name, "active")
        holders = cluster.get_holders(held_id, "acquire/o")
        if len(holders) != 1:
            raise SetupError(f"acquire/o has holders={holders}")
        cluster.write_file("fixed")
        cluster.kill_node(holders[0])
        shutil.rmtree(cluster.get_path(holders[0]))
        cluster.call("cancel", other_id)
        status = cluster.call("run", job_file, "--results", "out", "--resume")
        cluster.print_events(status["id"])
        if status["state"] != "finished":
            return f"one lost worker failed the resume: {status['errors']}"


run_scenario(run_test)
