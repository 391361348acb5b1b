"""One file that the worker may not delete keeps the rest of the sandbox on the disk.

The worker runs as `nobody`. The script creates directories of root in the sandbox, as `docker run -v $PWD` does. Only
those and their empty files may remain. With --control, they belong to the worker's user.

Requires: setpriv
Duration: 35 s
"""

import os
import time

from scenario import (
    IS_CONTROL,
    MEGABYTE,
    NOBODY_USER_ID,
    holds_within,
    make_task,
    make_wait_command,
    run_scenario,
    start_unprivileged_worker,
    wait_until,
)

SAMPLE_COUNT = 4


def show_bug(cluster):
    cluster.start_scheduler()
    worker = start_unprivileged_worker(cluster, SAMPLE_COUNT)
    gate = cluster.directory / "gate"
    job = []
    for index in range(SAMPLE_COUNT):
        job.append(make_task(f"align{index}", f"head -c {2 * MEGABYTE} /dev/urandom > out/x", results=[]))
        command = f"cp in/*/x $TMPDIR/sorted; ln -s $PWD {cluster.directory}/work{index}; "
        job.append(make_task(f"call{index}", f"{command}{make_wait_command(gate)}; touch out/x", f"align{index}/x"))
    client = cluster.spawn("run", "run", cluster.write_job(job), "--results", cluster.directory / "results")
    for index in range(SAMPLE_COUNT):
        wait_until((cluster.directory / f"work{index}").exists, "the task runs")
        # The order of a directory's entries is arbitrary, so there are several names.
        for name in (f".cache{index}", f"logs{index}", f"plots{index}", f"qc{index}"):
            directory = cluster.directory / f"work{index}" / name
            directory.mkdir()
            (directory / "empty").touch()
            if IS_CONTROL:
                os.chown(directory, NOBODY_USER_ID, NOBODY_USER_ID)
    time.sleep(1.5)  # The sandbox of a shorter task is also emptied for reuse, in another order.
    gate.touch()
    assert client.wait(120) == 0

    def list_large_files():
        paths = (os.path.join(parent, name) for parent, _, names in os.walk(worker.directory) for name in names)
        return [path for path in paths if path.endswith(("/x", "/sorted")) and "/out/" not in path]

    if not holds_within(lambda: not list_large_files(), 31):
        paths = list_large_files()
        input_count = sum("/in/" in path for path in paths)
        return (
            f"31 s after the job's end, the worker has input_count={input_count} and "
            f"temporary_file_count={len(paths) - input_count} of 2 MB each, all of which it may delete"
        )


run_scenario(show_bug)
