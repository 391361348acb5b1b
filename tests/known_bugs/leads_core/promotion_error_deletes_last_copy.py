"""EMFILE in a promotion deletes the intact last copy.

Promise: The last copy of a file that a task still has to read is never deleted.
A rerun = "never" output has durable copies on two workers, and a cache copy on a third. Both durable holders are lost,
so the scheduler has the third promote its copy. That worker is at its RLIMIT_NOFILE for 3 s. --control leaves the
limit unchanged.
"""

import resource
import time

from cluster import IS_CONTROL, Cluster, exit_with_verdict

SIZE_BYTES = 1000000
WORKER_NAMES = ["w0", "w1", "w2"]

with Cluster() as cluster:
    cluster.start_scheduler()
    for name in WORKER_NAMES[:2]:
        cluster.start_worker(name, "--cpus", 1, "--disk-limit", "1GB")
    cluster.wait_for_workers(*WORKER_NAMES[:2])
    job_path = cluster.write_file(
        "job.toml",
        f"""
[tasks.acquire]
rerun = "never"
outputs = ["raw"]
command = "head -c {SIZE_BYTES} /dev/urandom > out/raw"

[tasks.first]
inputs = ["acquire/raw"]
outputs = ["n"]
resources = {{ gpu = 1 }}
command = "wc -c < in/acquire/raw > out/n; {cluster.make_barrier_command("barrier")}"

[tasks.second]
inputs = ["acquire/raw", "first/n"]
outputs = ["n"]
results = ["n"]
command = "wc -c < in/acquire/raw > out/n"
""",
    )
    cluster.start_process("run", "run", job_path, "--results", "results")
    cluster.wait_for_task_state(1, "acquire", "done", "finished")
    cluster.start_worker("w2", "--cpus", 1, "--disk-limit", "1GB", "--resource", "gpu=1")
    cluster.wait_for_task_state(1, "first", "running")
    time.sleep(1)
    print("w2 before:", cluster.list_replica_files("w2", SIZE_BYTES))
    process_id = cluster.workers["w2"].pid
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    if not IS_CONTROL:
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
    for name in WORKER_NAMES[:2]:
        cluster.workers[name].kill()
    time.sleep(3)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
    time.sleep(3)
    print("w2 after:", cluster.list_replica_files("w2", SIZE_BYTES))
    print(*cluster.read_log("w2").splitlines()[1:4], sep="\n")
    print(*(line for line in cluster.read_log("scheduler").splitlines() if "dropped" in line), sep="\n")
    cluster.write_file("barrier", "")
    status = cluster.wait_for_job_end(1)
    print(f"state={status['state']} errors={status['errors']}")

exit_with_verdict(
    status["state"] != "finished",
    "EMFILE in a promotion deleted the intact last copy, and the job failed",
    "the cache copy was promoted and used",
)
