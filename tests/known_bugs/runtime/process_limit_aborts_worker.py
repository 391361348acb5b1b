"""A worker aborts when one of its tasks has used up the user's process limit (`ulimit -u`, or a cgroup's pids.max).

One task starts threads until that fails, as a thread pool on a large node does, and keeps them for 8 s. Meanwhile
another task ends with 32 outputs of 100 kB. With --control, the first task starts only 20 threads. As root, the worker
runs under an unused user id; otherwise in a user namespace, which has its own count.

Duration: 30 s
"""

import os
import shutil
import subprocess

from cluster_helper import BINARY, IS_CONTROL, Cluster, exit_with_verdict

PROCESS_LIMIT = 150
USER_ID = 50000 + os.getpid() % 10000

with Cluster() as cluster:
    prefix = ["unshare", "--map-current-user"]
    if os.geteuid() == 0:
        for path in (cluster.directory, cluster.directory / "access"):
            os.chown(path, USER_ID, USER_ID)
        prefix = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
    program_path = shutil.copy(BINARY, cluster.directory / "handoff")
    cluster.start_scheduler()
    arguments = cluster.get_worker_arguments("worker")
    worker = cluster.start_process(
        "worker", [*prefix, "prlimit", f"--nproc={PROCESS_LIMIT}", program_path, *arguments[1:]]
    )
    written_path, exhausted_path = cluster.directory / "written", cluster.directory / "exhausted"
    (cluster.directory / "pool.py").write_text(f"""
import os, threading, time
while not os.path.exists("{written_path}"):
    time.sleep(0.1)
try:
    for index in range({20 if IS_CONTROL else PROCESS_LIMIT}):
        threading.Thread(target=time.sleep, args=[8]).start()
except RuntimeError:
    pass  # The pool works with the threads that it has.
open("{exhausted_path}", "w").close()
""")
    (cluster.directory / "align.py").write_text(f"""
import os, time
for region in range(32):
    with open(f"out/{{region}}.bam", "wb") as file:
        file.write(os.urandom(100_000))
open("{written_path}", "w").close()
while not os.path.exists("{exhausted_path}"):
    time.sleep(0.1)
""")
    client = cluster.start_job(f"""
[axes]
region = 32

[tasks.pool]
command = ["/usr/bin/python3", "{cluster.directory}/pool.py"]

[tasks.align]
outputs = ["{{region}}.bam"]
command = ["/usr/bin/python3", "{cluster.directory}/align.py"]
""")
    try:
        exit_code = client.wait(30)
    except subprocess.TimeoutExpired:
        exit_code = None
    worker_exit_code = worker.poll()
    print(cluster.read_log("job"), cluster.read_log("worker"))
exit_with_verdict(
    worker_exit_code is not None, f"the worker's exit code is {worker_exit_code}, and that of run is {exit_code}"
)
