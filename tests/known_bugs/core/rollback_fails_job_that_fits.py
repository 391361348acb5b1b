"""A job whose serial peak fits the disk fails for space after a lost worker, because no space is booked for a rollback.

Every task has an exact `disk`. `split` and `index` rerun together, and the other bytes of `split` roll back `call`.
With --control, `split` repeats its bytes.

Duration: 15 s
"""

from scenario import IS_CONTROL, MEGABYTE, destroy_worker, make_task, read_tree, run_scenario, wait_until


def make_write_command(name, size_megabytes, source="/dev/zero"):
    return f"head -c {size_megabytes * MEGABYTE} {source} > out/{name}"


def show_bug(cluster):
    results = cluster.directory / "results"
    cluster.start_scheduler("--lease=2s")
    cluster.start_worker("--disk-limit=100M", name="first", cpus=4)
    source = "/dev/zero" if IS_CONTROL else "/dev/urandom"
    write_split = f"sleep 1; {make_write_command('a', 50, source)}; {make_write_command('b', 10)}"
    reader = {"resources": {"reader": 1}}
    job = [
        make_task("split", write_split, outputs=["a", "b"], disk="60MB", results=[]),
        make_task("call", make_write_command("x", 35), "split/a", disk="35MB"),
        make_task("report", make_write_command("x", 30), "split/b", disk="30MB", **reader),
        make_task("index", make_write_command("x", 25), disk="25MB", results=[]),
        make_task("merge", make_write_command("x", 35), "index/x", disk="35MB", **reader),
    ]
    client = cluster.spawn("client", "run", cluster.write_job(job), "--results", results)
    wait_until((results / "call/x").exists)
    cluster.wait_for_task(1, "index", "finished")
    destroy_worker(cluster, "first")
    cluster.start_worker("--disk-limit=100M", "--resource=reader=4", name="replacement", cpus=4)
    exit_code = client.wait(200)
    names = sorted(read_tree(results))
    if exit_code != 0 or names != ["call/x", "merge/x", "report/x"]:
        return f"exit_code={exit_code} results={names} errors={cluster.get_status(1)['errors']}"


run_scenario(show_bug)
