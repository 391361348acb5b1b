"""A resume waits for a worker with --ephemeral that exited while the scheduler was down, and then fails.

With --control, the scheduler restarts after the worker's exit.

Duration: 25 s
"""

import shutil

from scenario import IS_CONTROL, make_task, run_job, run_scenario, wait_until


def show_bug(cluster):
    # The absence timeout is 30 times --missing-input-timeout.
    cluster.start_scheduler("--lease=2s", "--missing-input-timeout=400ms")
    allocation = cluster.start_worker("--ephemeral", "--drain-timeout=2s", name="expired")
    gate = cluster.directory / "gate"
    job = [
        {"hold_on_failure": "1h"},
        make_task("fetch", "echo data > out/x", results=[], rerun="never"),
        make_task("count", f"test -e {gate}; touch out/x", "fetch/x"),
    ]
    run_job(cluster, job, exit_code=1)
    wait_until(lambda: cluster.get_status(1)["state"] == "held")
    if not IS_CONTROL:
        cluster.kill_scheduler()
    allocation.process.terminate()
    allocation.process.wait(60)
    shutil.rmtree(allocation.directory)
    if IS_CONTROL:
        cluster.wait_for_workers(["expired"], "lost")
        cluster.kill_scheduler()
    cluster.start_scheduler()
    cluster.start_worker(name="next")
    gate.touch()
    run_job(cluster, job, "--resume", exit_code=None)
    status = cluster.get_status(2)
    if status["state"] != "finished":
        return f"the resume has state={status['state']} after {status['elapsed_seconds']} s: {status['errors']}"


run_scenario(show_bug)
