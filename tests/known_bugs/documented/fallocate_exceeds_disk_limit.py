"""One `fallocate` call of a task takes ten times the worker's --disk-limit.

With --control, the call stays within the limit.
"""

import os

from scenario import IS_CONTROL, MEGABYTE, make_task, make_wait_command, run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker("--disk-limit", 20 * MEGABYTE)
    location, gate = cluster.directory / "location", cluster.directory / "gate"
    command = f"touch out/x; ln -s $PWD/out/x {location}; {make_wait_command(gate)}; "
    command += f"fallocate --length {MEGABYTE if IS_CONTROL else 200 * MEGABYTE} out/x"
    job_id = cluster.submit([make_task("allocate", command, results=[])])
    wait_until(location.exists)
    with location.open() as file:
        gate.touch()
        cluster.run("wait", job_id, exit_code=None)
        allocated_bytes = os.fstat(file.fileno()).st_blocks * 512
    if allocated_bytes > 20 * MEGABYTE:
        return f"the task had allocated_bytes={allocated_bytes}"


run_scenario(show_bug)
