"""After its whole file:// store is deleted, a job waits without end for a stored copy that it could recompute.

A drain moves the last copy of an ordinary output to the store, and a scratch cleaner then removes the store's
directory. With --control, it removes only the job's prefix and leaves `.handoff-store`, and the output is recomputed.

Duration: 50 s
"""

import shutil

from scenario import IS_CONTROL, get_objects, holds_within, make_task, read_tree, run_scenario, wait_until


def show_bug(cluster):
    store, results = cluster.directory / "store", cluster.directory / "results"
    cluster.start_scheduler("--lease=1s", "--missing-input-timeout=1s")
    first = cluster.start_worker(name="first")
    job = [
        {"name": "campaign", "store": f"file://{store}"},
        make_task("align", "echo data > out/x", results=[]),
        make_task("call", "cp in/align/x out/x", "align/x", resources={"caller": 1}),
    ]
    client = cluster.spawn("client", "run", cluster.write_job(job), "--results", results)
    wait_until(lambda: cluster.get_json("jobs"))
    cluster.wait_for_task(1, "align", "finished")
    first.process.terminate()
    assert first.process.wait(90) == 0 and get_objects(cluster, 1)["align/x"]["stored_url"]
    for path in [path for path in store.iterdir() if path.name != ".handoff-store"] if IS_CONTROL else [store]:
        shutil.rmtree(path)
    for name in ("second", "third"):
        cluster.start_worker("--resource=caller=1", name=name)
    holds_within(lambda: client.poll() is not None, 45)
    status = cluster.get_status(1)
    if read_tree(results) != {"call/x": "data\n"}:
        return f"state={status['state']} after {status['elapsed_seconds']:.0f} leases, notes={status['notes']}"


run_scenario(show_bug)
