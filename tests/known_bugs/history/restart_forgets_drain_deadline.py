"""A scheduler restart forgets the deadline of `worker drain --kill-after`, so the worker keeps its task.

With --control, the scheduler does not restart.

Duration: 40 s
"""

import time

from local_cluster import IS_CONTROL, Cluster, run_scenario, wait_until


def run_test():
    with Cluster() as cluster:
        cluster.start_worker("a")
        job_file = cluster.write_job("job", {}, {"name": "long", "command": 'echo > "$SHARED/started"; sleep 150'})
        cluster.call("submit", job_file)
        wait_until(lambda: cluster.read_file("started"), "the task starts")
        cluster.start_worker("b")
        drain = cluster.spawn("drain", "worker", "drain", "a", "--kill-after", "8s", "--wait")
        cluster.wait_for_worker("a", "draining")
        if not IS_CONTROL:
            cluster.restart_scheduler()
        deadline = time.monotonic() + 40
        while cluster.nodes["a"].poll() is None and time.monotonic() < deadline:
            time.sleep(0.2)
        rows = [(row["name"], row["state"], row["attempt_count"]) for row in cluster.call("workers")]
        print(f"workers={rows} drain_exit_code={drain.poll()}")
        if cluster.nodes["a"].poll() is None:
            return "40 s after --kill-after 8s, the worker still runs its task"


run_scenario(run_test)
