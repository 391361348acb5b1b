"""`memory` is not enforced for a program whose main thread has called pthread_exit.

A second thread holds 400 MiB for 2 s, with memory = "100M". With --control, the main thread joins it instead.
"""

import sys

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("worker")
    (cluster.directory / "tool.py").write_text(f"""
import ctypes, os, threading, time
def hold_memory():
    time.sleep(0.5)
    data = b"x" * (400 << 20)
    time.sleep(2)
    os._exit(0)
thread = threading.Thread(target=hold_memory)
thread.start()
{"thread.join()" if IS_CONTROL else "ctypes.CDLL(None).pthread_exit(None)"}
""")
    client = cluster.run_job(f"""
[tasks.step]
memory = "100M"
retries = 0
command = "{sys.executable} {cluster.directory}/tool.py"
""")
    print(client.stderr)
exit_with_verdict(
    client.returncode == 0, f"a task that holds 400 MiB with memory=100M made run exit with {client.returncode}"
)
