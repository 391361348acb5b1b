"""Stopping all workers gracefully fails jobs with `rerun = "never"` outputs, and the restarted workers delete the
intact files.

Promise: docs/deployment.md: if no other worker can take a stopped worker's files, they "stay for the next start".
All workers get SIGTERM, as in a reboot or an upgrade, keep their files, and start again 25 s after their exit. The
scheduler has default settings. --control cuts them off for as long instead (SIGSTOP), as a power failure would.

Duration: 30 s
"""

import signal
import time

from cluster import IS_CONTROL, Cluster, exit_with_verdict

SIZE_BYTES = 1000000
WORKER_NAMES = ["w0", "w1"]
WORKER_OPTIONS = ["--cpus", 1, "--disk-limit", "1GB", "--drain-timeout", "4s"]

with Cluster() as cluster:
    cluster.start_scheduler()
    for name in WORKER_NAMES:
        cluster.start_worker(name, *WORKER_OPTIONS)
    cluster.wait_for_workers(*WORKER_NAMES)
    job_path = cluster.write_file(
        "job.toml",
        f"""
[tasks.acquire]
rerun = "never"
outputs = ["raw"]
command = "head -c {SIZE_BYTES} /dev/urandom > out/raw"

[tasks.analyze]
inputs = ["acquire/raw"]
outputs = ["n"]
results = ["n"]
command = "{cluster.make_barrier_command("barrier")}; wc -c < in/acquire/raw > out/n"
""",
    )
    cluster.start_process("run", "run", job_path, "--results", "results")
    cluster.wait_for_task_state(1, "analyze", "running")
    for name in WORKER_NAMES:
        cluster.workers[name].send_signal(signal.SIGSTOP if IS_CONTROL else signal.SIGTERM)
    if not IS_CONTROL:
        print("worker exit codes:", [cluster.workers[name].wait(30) for name in WORKER_NAMES])
    time.sleep(45 if IS_CONTROL else 25)
    print(
        "copies before the start:", {name: len(cluster.list_replica_files(name, SIZE_BYTES)) for name in WORKER_NAMES}
    )
    cluster.write_file("barrier", "")
    for name in WORKER_NAMES:
        cluster.kill_worker(name)
        cluster.start_worker(name, *WORKER_OPTIONS)
    cluster.wait_for_workers(*WORKER_NAMES)
    status = cluster.wait_for_job_end(1)
    time.sleep(2)
    print("copies after the start:", {name: len(cluster.list_replica_files(name, SIZE_BYTES)) for name in WORKER_NAMES})
    print(f"state={status['state']} errors={status['errors']}")

exit_with_verdict(
    status["state"] != "finished",
    "the job failed, and the restarted workers deleted the intact copies",
    "the job continued",
)
