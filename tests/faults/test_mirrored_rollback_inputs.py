"""A rerun has no space beside the mirrored output that has replaced a deleted output with rerun=never."""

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


def test_job_is_held_and_its_resume_takes_the_mirrored_output_over(stopped_cluster):
    cluster = stopped_cluster
    directory = cluster.directory
    cluster.start_scheduler("--lease=1s", "--digest-interval=1s")  # The job waits for 30 leases.
    cluster.add_worker("staying", disk_limit=90 * MEGABYTE)
    cluster.add_worker("leaving", shape=1, disk_limit=90 * MEGABYTE)
    job = cluster.write_job(make_job(directory))
    cluster.run("submit", job)
    wait_until((directory / "join-started").exists, "join starts")
    cluster.kill_worker("leaving")

    def cause_rerun():
        for path in directory.glob(f"staying/jobs/*/*.{LOST_OUTPUT_BYTES}.*"):
            path.unlink(missing_ok=True)
        return any(event["task"] == "split" for event in cluster.get_json("events", 1, "--kind", "rerun"))

    wait_until(cause_rerun, "split has to rerun")
    (directory / "join-may-end").touch()
    wait_until(lambda: cluster.get_status(1)["state"] != "running", "the wait for space ends", timeout=120)
    assert cluster.get_status(1)["state"] == "held"
    results = directory / "results"
    error = cluster.run("collect", 1, "--results", results, exit_code=1).stderr
    assert "outputs with rerun=never that a rollback may read" in error

    cluster.add_worker("large", disk_limit=1000 * MEGABYTE)
    cluster.run("run", job, "--results", results, "--resume")
    assert (results / "finish/x").read_text() == "45000000\n"
    assert (directory / "fetch-runs").read_text() == "run\n"
