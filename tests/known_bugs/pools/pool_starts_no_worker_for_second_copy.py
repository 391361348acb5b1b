"""Beside one permanent worker, a task with rerun=never waits for a second worker, and the pool never starts one.

One worker of the pool would do, because only one of the two copies must be on a worker without --ephemeral. With
--control, that worker is started by hand.

Duration: 35 s
"""

from pool_support import list_pool_process_groups, make_pool_command, start_pool
from scenario import IS_CONTROL, holds_within, run_scenario, wait_until

TIMEOUT_SECONDS = 20


def show_bug(cluster):
    cluster.start_scheduler("--protect=worker")
    cluster.start_worker(name="permanent")
    pool = start_pool(cluster, "pool", 4, make_pool_command(cluster, "--cpus", 2))
    # The pool learns the size of its workers from a first job. On Slurm, it knows that from its options.
    cluster.run("run", "--array", "1-4", "--", "sleep", "2")
    wait_until(lambda: not list_pool_process_groups(cluster))
    if IS_CONTROL:
        cluster.start_worker("--ephemeral", name="manual")
    results = cluster.directory / "results"
    job = [
        {"name": "draw", "command": "echo drawn > out/o", "outputs": ["o"], "rerun": "never"},
        {"name": "use", "command": "cp in/draw/o out/o", "inputs": ["draw/o"], "outputs": ["o"], "results": ["o"]},
    ]
    job_id = cluster.submit(job, "--results", results)
    if holds_within(lambda: cluster.get_status(job_id)["state"] == "finished", TIMEOUT_SECONDS):
        return None
    status = cluster.get_status(job_id)
    return (
        f"after {TIMEOUT_SECONDS} s: attempt_count={status['attempt_count']}, pool_is_running={pool.poll() is None}, "
        f"worker_states={[row['state'] for row in cluster.get_json('workers')]}, notes={status['notes']}"
    )


run_scenario(show_bug)
