"""A task with one process is killed for memory that it does not use, if it maps shared memory several times.

Java's ZGC maps its heap three times. This task maps 100 MiB three times, with memory = "200M". With --control, the same
program runs as a child of the shell, and the worker counts the memory once.
"""

import sys

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("worker")
    (cluster.directory / "tool.py").write_text("""
import mmap, os, time
size_bytes = 100 << 20
descriptor = os.memfd_create("heap")
os.ftruncate(descriptor, size_bytes)
views = [mmap.mmap(descriptor, size_bytes) for index in range(3)]
for view in views:
    for offset in range(0, size_bytes, 4096):
        view[offset] = 1
time.sleep(1)
""")
    client = cluster.run_job(f"""
[files]
"tool.py" = "tool.py"

[tasks.step]
inputs = ["files/tool.py"]
memory = "200M"
command = "{sys.executable} in/files/tool.py{"; true" if IS_CONTROL else ""}"
""")
    print(client.stderr)
exit_with_verdict(
    client.returncode != 0, f"a task that uses 100 MiB with memory=200M made run exit with {client.returncode}"
)
