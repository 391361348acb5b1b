"""A cancelled job's files stay while the worker hashes a large output, and the worker cannot exit meanwhile.

The output is a sparse file of 4 TiB, as LMDB creates for a large map size. It is on a tmpfs, so it takes neither disk
space nor page cache. With --control, the task has not exited when the job is cancelled.

Duration: 60 s
"""

import signal
import subprocess
import time

from cluster_helper import IS_CONTROL, Cluster, enter_private_mount_namespace, exit_with_verdict, wait_until

enter_private_mount_namespace()
with Cluster() as cluster:
    worker_directory = cluster.mount_tmpfs("scratch", "200m") / "worker"
    cluster.start_scheduler()
    worker = cluster.start_worker("worker", "--directory", worker_directory, "--drain-timeout", "2s", "default-limit")
    started_path = cluster.directory / "started"
    cluster.start_job(f"""
[tasks.index]
outputs = ["data.mdb"]
results = ["data.mdb"]
command = "seq 100000 > out/data.mdb; truncate -s 4T out/data.mdb; \
touch {started_path}; sleep {100 if IS_CONTROL else 0}"
""")
    wait_until(started_path.exists, 30, "the task's start")
    time.sleep(2)
    print(cluster.run_command("cancel", "1").stdout)
    deadline = time.monotonic() + 45
    while (
        paths := [path for path in (worker_directory / "jobs").rglob("*") if path.is_file()]
    ) and time.monotonic() < deadline:
        time.sleep(1)
    print(cluster.run_command("jobs").stdout, cluster.run_command("workers").stdout, *paths, sep="\n")
    worker.send_signal(signal.SIGTERM)
    time.sleep(4)
    worker.send_signal(signal.SIGTERM)
    try:
        exit_code = worker.wait(10)
    except subprocess.TimeoutExpired:
        exit_code = None
    print(cluster.read_log("worker"))
exit_with_verdict(
    bool(paths),
    f"{len(paths)} files of the job remain up to 45 s after the cancel, and 10 s after a second "
    f"SIGTERM the worker's exit code is {exit_code}",
)
