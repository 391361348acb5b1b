"""After a scheduler restart, a resume waits for an absent worker that never had a lost `never` output.

With --control, the scheduler does not restart.

Duration: 15 s
"""

from scenario import IS_CONTROL, MEGABYTE, holds_within, make_task, run_job, run_scenario, wait_until


def show_bug(cluster):
    # With --protect=none, fetch/x needs no second copy.
    cluster.start_scheduler("--lease=2s", "--protect=none")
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
    client = cluster.spawn(
        "client", "run", cluster.write_job(job), "--results", cluster.directory / "results", "--resume"
    )
    if not holds_within(lambda: client.poll() is not None, 12):
        return f"the resume still waits after 12 s: {cluster.read_log('client')}"
    assert client.returncode == 0, cluster.read_log("client")


run_scenario(show_bug)
