"""A client's upload restarts at byte 0 after an outage that is longer than its reconnect window of 2 to 30 s.

With --control, the outage lasts 0.2 s instead of 8 s.
"""

import math
import os

from scenario import IS_CONTROL, MEGABYTE, make_task, run_scenario, wait_until

FILE_BYTES = 5 * MEGABYTE
OUTAGE_OFFSET_BYTES = 4 * MEGABYTE


def show_bug(cluster):
    cluster.start_scheduler()
    link = cluster.create_data_link("worker")
    link.connection_limit_bytes, link.outage_seconds = OUTAGE_OFFSET_BYTES, 0.2 if IS_CONTROL else 8
    cluster.add_worker("worker")
    (cluster.directory / "reads").write_bytes(os.urandom(FILE_BYTES))
    job = cluster.write_job([{"files": {"reads": "reads"}}, make_task("read", "touch out/x", "files/reads")])
    client = cluster.spawn("client", "run", job, "--results", cluster.directory / "results")
    # A second connection that starts at byte 0 is not interrupted.
    wait_until(lambda: link.to_server.byte_count >= OUTAGE_OFFSET_BYTES + MEGABYTE / 2)
    link.connection_limit_bytes = math.inf
    assert cluster.wait_for_command(client) == 0
    if link.to_server.byte_count > FILE_BYTES + OUTAGE_OFFSET_BYTES / 2:
        return f"the upload of {FILE_BYTES} bytes has transferred {link.to_server.byte_count}"


run_scenario(show_bug)
