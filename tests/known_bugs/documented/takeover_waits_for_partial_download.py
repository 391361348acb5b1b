"""A resume waits for an absent worker that has only a partial download of a lost `never` output, and then fails.

With --control, that worker has no space for the download.

Duration: 25 s
"""

from scenario import IS_CONTROL, MEGABYTE, make_task, run_job, run_scenario, wait_until


def show_bug(cluster):
    # The absence timeout is 30 times --missing-input-timeout.
    cluster.start_scheduler("--lease=2s", "--missing-input-timeout=400ms")
    holder = cluster.add_worker("holder")
    peer = cluster.start_worker(name="peer", cpus=1)
    gate = cluster.directory / "gate"
    job = [
        {"hold_on_failure": "1h"},
        make_task("fetch", "head -c 20MB /dev/zero > out/x", results=[], rerun="never"),
        make_task("count", f"test -e {gate}; touch out/x", "fetch/x"),
    ]
    run_job(cluster, job, exit_code=1)
    wait_until(lambda: cluster.get_status(1)["state"] == "held")
    link = cluster.data_links["holder"].to_client
    link.bytes_per_second = MEGABYTE // 10
    initial_byte_count = link.byte_count
    peer.kill()
    receiver = cluster.start_worker("--drain-timeout=1s", f"--disk-limit={2 if IS_CONTROL else 200}MB", name="receiver")
    if not IS_CONTROL:
        wait_until(lambda: link.byte_count > initial_byte_count + MEGABYTE // 10, "the download has started")
    receiver.process.terminate()
    receiver.process.wait(60)
    holder.kill()
    cluster.start_worker(name="next")
    wait_until(lambda: [row["name"] for row in cluster.get_json("workers") if row["state"] == "active"] == ["next"])
    gate.touch()
    run_job(cluster, job, "--resume", exit_code=None)
    status = cluster.get_status(2)
    if status["state"] != "finished":
        return f"the resume has state={status['state']} after {status['elapsed_seconds']} s: {status['errors']}"


run_scenario(show_bug)
