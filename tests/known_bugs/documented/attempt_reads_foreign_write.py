"""The only running reader of a hard-linked input sees another program's write to the replica, and its result is saved.

With --control, nothing writes to the replica.
"""

from scenario import IS_CONTROL, MEGABYTE, make_task, make_wait_command, read_tree, run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler()
    worker = cluster.start_worker()
    started, gate = cluster.directory / "started", cluster.directory / "gate"
    producer = make_task("produce", f"head -c {2 * MEGABYTE} <(yes) > out/x", results=[])
    command = f"touch {started}; {make_wait_command(gate)}; head -c 1 in/produce/x > out/x"
    job_id = cluster.submit([producer, make_task("read", command, "produce/x", wrapper=["env"])])
    wait_until(started.exists)
    [replica] = worker.directory.glob(f"jobs/1/*.{2 * MEGABYTE}.*")
    if not IS_CONTROL:
        with replica.open("r+b") as file:
            file.write(b"n")
    gate.touch()
    cluster.run("collect", job_id, "--results", cluster.directory / "results")
    if (results := read_tree(cluster.directory / "results")) != {"read/x": "y"}:
        return f"the job finished with {results}"


run_scenario(show_bug)
