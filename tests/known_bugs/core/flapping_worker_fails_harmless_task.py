"""A harmless task fails for good, because one worker's link goes down repeatedly while the healthy workers are busy.

Each time that the worker returns, it gets the same task again. With --control, its link stays down after the first
outage.

Duration: 20 s
"""

from scenario import (
    IS_CONTROL,
    count_lines,
    holds_within,
    make_task,
    make_wait_command,
    run_scenario,
    wait_for_job_end,
    wait_until,
)


def show_bug(cluster):
    counter, gate = cluster.directory / "counter", cluster.directory / "gate"
    cluster.start_scheduler("--lease=2s")
    for name in ("healthy-1", "healthy-2"):
        cluster.start_worker(name=name, cpus=1)
    command = f"echo run >> {counter}; {make_wait_command(gate)}; touch out/x"
    job_id = cluster.submit([make_task(f"task{index}", command, results=[], retries=2) for index in range(3)])
    wait_until(lambda: count_lines(counter) >= 2, "both healthy workers are busy")
    cluster.add_worker("faulty")
    outage_count = 0
    while outage_count < 8 and holds_within(lambda: count_lines(counter) >= 3 + outage_count, 8):  # noqa: B023
        outage_count += 1
        with cluster.partition_worker("faulty"):
            cluster.wait_for_workers(["faulty"], "lost")
            if IS_CONTROL:
                gate.touch()
                wait_for_job_end(cluster, job_id, 60)
                break
        cluster.wait_for_workers(["faulty"])
    gate.touch()
    if (status := wait_for_job_end(cluster, job_id, 60))["state"] != "finished":
        return f"after {outage_count} outages, the job has state={status['state']} and errors={status['errors']}"


run_scenario(show_bug)
