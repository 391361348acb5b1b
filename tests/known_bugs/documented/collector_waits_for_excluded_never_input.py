"""A collector has no timeout if the rerun of its result needs a `never` output that only the unreachable worker has.

The job's first open task fits no worker. With --control, that input can be recomputed on the reachable worker.

Duration: 30 s
"""

from scenario import IS_CONTROL, holds_within, make_task, run_scenario


def show_bug(cluster):
    cluster.start_scheduler("--lease=400ms")
    cluster.add_worker("unreachable", shape=1)
    cluster.data_links["unreachable"].is_refusing = True
    tasks = [
        make_task("align", "touch out/x", cpus=8, results=[]),
        make_task("sort", "touch out/x", "align/x", results=[]),
        make_task("index", "touch out/x", "sort/x"),
        make_task("acquire", "touch out/x", results=[], **({} if IS_CONTROL else {"rerun": "never"})),
        make_task("convert", "touch out/x", "acquire/x"),
    ]
    job_id = cluster.submit(tasks)
    cluster.wait_for_task(job_id, "convert", "finished")
    cluster.add_worker("reachable")
    results = cluster.directory / "results"
    collector = cluster.spawn("collector", "collect", job_id, "--results", results)
    if not holds_within(lambda: collector.poll() is not None or (results / "convert/x").exists(), 28):
        return f"collect still waits after 70 leases: {cluster.read_log('collector').splitlines()[-1]}"


run_scenario(show_bug)
