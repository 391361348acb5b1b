"""A rerun has no space beside the mirrored output that has replaced a deleted output with rerun=never."""

import time

from fault_cluster import MEGABYTE, pin_task
from harness import wait_until

LOST_OUTPUT_BYTES = 12345


def make_job(directory):
    """`join` fits its worker only after mirroring has released fetch/x. The rerun of `split` writes other bytes."""
    split = f"head -c 1000 /dev/urandom > out/small; head -c {LOST_OUTPUT_BYTES} /dev/urandom > out/large"
    fetch = f"echo run >> {directory}/fetch-runs; head -c 40MB /dev/zero > out/x"
    join = f"""
        touch {directory}/join-started
        until test -e {directory}/join-may-end; do sleep 0.05; done
        wc -c < in/convert/x > out/x
    """
    convert = "head -c 45MB /dev/zero > out/x"
    tasks = [
        {"name": "split", "outputs": ["small", "large", "scratch"], "disk": "56MB"},
        {"name": "fetch", "rerun": "never", "disk": "41MB"},
        {"name": "convert", "inputs": ["fetch/x"], "disk": "46MB"},
        {"name": "join", "inputs": ["split/small", "convert/x"], "disk": "20MB", **pin_task(0)},
        {"name": "finish", "inputs": ["join/x", "split/large"], "results": ["x"]},
    ]
    commands = [f"head -c 55MB /dev/zero > out/scratch; {split}", fetch, convert, join, "cp in/join/x out/x"]
    return [
        {"outputs": ["x"], "results": [], "command": command, **task}
        for task, command in zip(tasks, commands, strict=True)
    ]


def test_job_keeps_the_mirrored_output_until_a_larger_worker_joins(stopped_cluster):
    cluster = stopped_cluster
    directory = cluster.directory
    cluster.start_scheduler("--lease=1s", "--digest-interval=1s")
    cluster.add_worker("staying", disk_limit=90 * MEGABYTE)
    cluster.add_worker("leaving", shape=1, disk_limit=90 * MEGABYTE)
    cluster.run("submit", cluster.write_job(make_job(directory)))
    wait_until((directory / "join-started").exists, "join starts")
    cluster.kill_worker("leaving")

    def cause_rerun():
        for path in directory.glob(f"staying/jobs/*/*.{LOST_OUTPUT_BYTES}.*"):
            path.unlink(missing_ok=True)
        return any(event["task"] == "split" for event in cluster.get_json("events", 1, "--kind", "rerun"))

    wait_until(cause_rerun, "split has to rerun")
    (directory / "join-may-end").touch()
    reason = "to keep the outputs with rerun=never that a rollback may read"
    wait_until(lambda: any(reason in note for note in cluster.get_status(1)["notes"]), "status gives the reason")
    time.sleep(33)  # Longer than the scheduler's timeouts of 30 leases.
    assert cluster.get_status(1)["state"] == "running"

    cluster.add_worker("large", disk_limit=1000 * MEGABYTE)
    results = directory / "results"
    cluster.run("collect", 1, "--results", results)
    assert (results / "finish/x").read_text() == "45000000\n"
    assert (directory / "fetch-runs").read_text() == "run\n"
