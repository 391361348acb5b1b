"""The optional copy of an uploaded input blocks another job's upload for as long as its reader runs.

The reader has an input of 45 MB and disk = "1MB", with --disk-limit=100MB. The other job uploads 20 MB. With --control,
the reader has no wrapper, so it gets an overlay instead of a copy.

Duration: 30 s
"""

import os

from scenario import IS_CONTROL, MEGABYTE, holds_within, make_task, run_scenario, wait_until


def make_job(cluster, name, size_mb, command, **keys):
    (path := cluster.directory / name).write_bytes(os.urandom(size_mb * MEGABYTE))
    return [{"files": {name: str(path)}}, make_task("t", command, f"files/{name}", disk="1MB", results=[], **keys)]


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker("--disk-limit=100MB", cpus=4)
    started = cluster.directory / "started"
    keys = {} if IS_CONTROL else {"wrapper": ["env"]}
    cluster.submit(make_job(cluster, "large", 45, f"touch {started}; sleep 600", **keys))
    wait_until(started.exists)
    client = cluster.spawn("client", "run", cluster.write_job(make_job(cluster, "small", 20, "touch out/x")))
    holds_within(lambda: client.poll() is not None, 25)
    if client.poll() != 0:
        return f"the second job has exit_code={client.poll()} after 25 s: {cluster.run('status', 2).stdout[-60:]!r}"


run_scenario(show_bug)
