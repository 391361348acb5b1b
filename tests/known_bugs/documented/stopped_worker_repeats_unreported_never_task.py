"""A rerun=never task that completes while the scheduler is down runs again if its worker is then stopped by SIGTERM.

The worker keeps the outputs, but not the report that the scheduler needs to commit them.
With --control, the scheduler returns before the worker is stopped.
"""

from scenario import IS_CONTROL, make_task, run_scenario, wait_until


def show_bug(cluster):
    runs, gate = cluster.directory / "runs", cluster.directory / "gate"
    cluster.start_scheduler("--protect=none")
    worker = cluster.start_worker("--drain-timeout=2s", name="worker")
    command = f"echo run >> {runs}; until test -e {gate}; do sleep 0.1; done; head -c 123457 /dev/urandom > out/x"
    job_id = cluster.submit([make_task("measure", command, outputs=["x"], results=["x"], rerun="never")])
    wait_until(runs.exists)
    cluster.kill_scheduler()
    gate.touch()
    wait_until(lambda: worker.list_replicas(123457), "the output is stored")
    if IS_CONTROL:
        cluster.start_scheduler("--protect=none")
        cluster.wait_for_task(job_id, "measure", "finished")
    worker.process.terminate()
    worker.process.wait(30)
    if not IS_CONTROL:
        cluster.start_scheduler("--protect=none")
    cluster.start_worker(name="worker")
    cluster.wait_for_task(job_id, "measure", "finished")
    if runs.read_text() != "run\n":
        return "the completed task has run again"


run_scenario(show_bug)
