"""A worker deletes DIRECTORY/bin/handoff and overwrites DIRECTORY/probe, although they are the user's.

The manual reserves only DIRECTORY/jobs/. Here the directory is a user's scratch directory, with a start script
in bin/ and a file named probe. With --control, the worker gets a subdirectory of it.
"""

import time

from cluster_helper import BINARY, IS_CONTROL, Cluster, exit_with_verdict

with Cluster() as cluster:
    scratch_directory = cluster.directory / "scratch"
    (scratch_directory / "bin").mkdir(parents=True)
    contents = {
        "bin/handoff": f'#!/bin/sh\nexport REFERENCE=hg38\nexec {BINARY} "$@"\n'.encode(),
        "probe": b">probe1\nACGT\n",
    }
    for name, content in contents.items():
        (scratch_directory / name).write_bytes(content)
    cluster.start_scheduler()
    cluster.start_worker("worker", "--directory", scratch_directory / "worker" if IS_CONTROL else scratch_directory)
    time.sleep(7)
    changed_names = [name for name, content in contents.items() if (scratch_directory / name).read_bytes() != content]
exit_with_verdict(bool(changed_names), f"these files of the user have changed: {changed_names}")
