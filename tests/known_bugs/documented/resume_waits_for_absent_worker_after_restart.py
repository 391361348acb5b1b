"""After a scheduler restart, a resume waits for an absent worker that never had a lost `never` output, and then fails.

With --control, the scheduler does not restart.

Duration: 20 s
"""

from scenario import IS_CONTROL, MEGABYTE, make_task, run_job, run_scenario, wait_until


def show_bug(cluster):
    # The absence timeout is 30 times --missing-input-timeout.
    cluster.start_scheduler("--lease=2s", "--missing-input-timeout=500ms")
    holder = cluster.start_worker(name="holder")
    # The limit keeps a copy of fetch/x off this worker.
    small_worker = cluster.start_worker("--disk-limit=2MB", "--resource=small=1", name="small")
    gate = cluster.directory / "gate"
    job = [
        {"hold_on_failure": "1h"},
        make_task("note", "touch out/x", resources={"small": 1}),
        make_task("fetch", "head -c 5MB /dev/zero > out/x", results=[], rerun="never", disk="6MB"),
        make_task("count", f"test -e {gate}; touch out/x", "fetch/x", "note/x"),
    ]
    run_job(cluster, job, exit_code=1)
    wait_until(lambda: cluster.get_status(1)["state"] == "held")
    if not IS_CONTROL:
        cluster.kill_scheduler()
    small_worker.kill()
    holder.kill()
    (replica,) = holder.list_replicas(5 * MEGABYTE)
    replica.unlink()
    if not IS_CONTROL:
        cluster.start_scheduler()
    cluster.start_worker("--resource=small=1", name="holder")
    wait_until(lambda: [row["name"] for row in cluster.get_json("workers") if row["state"] == "active"] == ["holder"])
    gate.touch()
    run_job(cluster, job, "--resume", exit_code=None)
    status = cluster.get_status(2)
    if status["state"] != "finished":
        return f"the resume has state={status['state']} after {status['elapsed_seconds']} s: {status['errors']}"


run_scenario(show_bug)
