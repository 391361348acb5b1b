"""A task that appends to a linked input is not measured, and exceeds --disk-limit without a bound.

Two tasks with a wrapper, and so with hard links, read one directory in turn. The second one appends 600 MiB to a file
in it, slowly, on a worker with --disk-limit 100MiB. With --control, it appends to a new file beside that one, and is
killed.
"""

import os
import time

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict

LIMIT_BYTES = 100 << 20


def measure_directory(directory):
    sizes = {}
    for parent, _directory_names, file_names in os.walk(directory):
        for name in file_names:
            try:
                status = os.lstat(os.path.join(parent, name))
            except FileNotFoundError:
                continue
            sizes[status.st_ino] = status.st_size
    return sum(sizes.values())


with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("worker", "--disk-limit", LIMIT_BYTES)
    client = cluster.start_job(f"""
[tasks.create]
outputs = ["database"]
command = "mkdir out/database; seq 300000 > out/database/rows"

[tasks.check]
wrapper = ["env"]
inputs = ["create/database"]
outputs = ["count"]
command = "wc -l < in/create/database/rows > out/count"

[tasks.update]
wrapper = ["env"]
inputs = ["create/database", "check/count"]
command = '''
for index in $(seq 60); do \
head -c 10M /dev/zero >> in/create/database/{"new_rows" if IS_CONTROL else "rows"}; sleep 0.1; done
'''
""")
    peak_bytes = 0
    deadline = time.monotonic() + 60
    while client.poll() is None and time.monotonic() < deadline:
        peak_bytes = max(peak_bytes, measure_directory(cluster.directory / "worker/jobs"))
        time.sleep(0.05)
    print(cluster.read_log("job"))
exit_with_verdict(
    peak_bytes > 2 * LIMIT_BYTES, f"jobs/ held up to {peak_bytes >> 20} MiB with --disk-limit {LIMIT_BYTES >> 20}MiB"
)
