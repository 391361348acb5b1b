"""If both holders have just crashed with intact disks, a resume of a held job reruns a `never` task without a wait.

With --control, the holders stop on SIGTERM, and the resume waits for their return.

Duration: 10 s
"""

from scenario import IS_CONTROL, holds_within, make_task, run_job, run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler("--lease=2s")
    holders = [cluster.start_worker("--drain-timeout=1s") for _ in range(2)]
    gate, runs = cluster.directory / "gate", cluster.directory / "runs"
    job = [
        {"hold_on_failure": "1h"},
        make_task("acquire", f"echo run >> {runs}; echo a > out/x", results=[], rerun="never"),
        make_task("count", f"test -e {gate}; touch out/x", "acquire/x"),
    ]
    run_job(cluster, job, exit_code=1)
    wait_until(lambda: cluster.get_status(1)["state"] == "held")
    for holder in holders:
        holder.process.terminate() if IS_CONTROL else holder.process.kill()
    for holder in holders:
        holder.process.wait()
    for _ in range(2):
        cluster.start_worker()
    gate.touch()
    client = cluster.spawn(
        "client", "run", cluster.write_job(job), "--results", cluster.directory / "results", "--resume"
    )
    holds_within(lambda: client.poll() is not None, 5)
    for holder in holders:
        cluster.start_worker(name=holder.name)
    assert client.wait(20) == 0, cluster.read_log("client")
    if len(runs.read_text().split()) > 1:
        return f"the task ran twice, and the resume printed:\n{cluster.read_log('client')}"


run_scenario(show_bug)
