"""A job makes no progress beside an idle healthy worker, for as long as the link of an output's holder flaps.

The link is down for 1.5 leases and up for about 0.5. The rerun takes 3 leases, and the download 2 leases of uptime.
With --control, the link stays down.

Duration: 30 s
"""

import time

from scenario import IS_CONTROL, MEGABYTE, count_lines, make_task, run_scenario, wait_for_job_end

FLAP_COUNT = 10


def show_bug(cluster):
    counter = cluster.directory / "counter"
    cluster.start_scheduler("--lease=1s", "--replication=none")
    cluster.create_data_link("holder").to_client.max_bytes_per_second = 2 * MEGABYTE
    cluster.add_worker("holder")
    command = f"echo run >> {counter}; sleep 3; head -c {4 * MEGABYTE} /dev/zero | tr '\\0' y > out/x"
    job = [
        make_task("align", command, results=[]),
        make_task("call", "md5sum in/align/x > out/x", "align/x", results=[], resources={"gpu": 1}),
    ]
    job_id = cluster.submit(job)
    cluster.wait_for_task(job_id, "align", "finished")
    cluster.start_worker("--resource=gpu=1", name="healthy", cpus=1)
    for _ in range(FLAP_COUNT):
        with cluster.partition_worker("holder"):
            if wait_for_job_end(cluster, job_id, 60 if IS_CONTROL else 1.5)["state"] == "finished":
                return None
        cluster.wait_for_workers(["holder"])
        time.sleep(0.4)
    return f"the job has not finished after {FLAP_COUNT} flaps, and align has started {count_lines(counter)} times"


run_scenario(show_bug)
