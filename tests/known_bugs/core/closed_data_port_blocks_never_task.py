"""Without a store, a `rerun = "never"` task on a worker whose data port is closed neither finishes nor fails.

No peer can connect to that worker. With --control, the job has a store.

Duration: 50 s
"""

from scenario import IS_CONTROL, count_lines, holds_within, make_task, read_tree, run_scenario


def show_bug(cluster):
    counter, results = cluster.directory / "counter", cluster.directory / "results"
    cluster.start_scheduler("--lease=1s", "--missing-input-timeout=1s")
    cluster.start_worker("--resource=sequencer=1", "--advertise", cluster.reserve_address(), name="closed")
    cluster.start_worker(name="first")
    cluster.start_worker(name="second")
    job = [
        {"name": "campaign", "store": f"file://{cluster.directory}/store" if IS_CONTROL else False},
        make_task(
            "fetch", f"echo run >> {counter}; echo data > out/x", rerun="never", resources={"sequencer": 1}, results=[]
        ),
        make_task("call", "cp in/fetch/x out/x", "fetch/x"),
    ]
    client = cluster.spawn("client", "run", cluster.write_job(job), "--results", results)
    holds_within(lambda: client.poll() is not None, 45)
    status = cluster.get_status(1)
    has_ended = read_tree(results) == {"call/x": "data\n"} or any("fetch" in error for error in status["errors"])
    if not has_ended or count_lines(counter) != 1:
        return (
            f"state={status['state']} after {status['elapsed_seconds']:.0f} leases, "
            f"run_count={count_lines(counter)} notes={status['notes']}"
        )


run_scenario(show_bug)
