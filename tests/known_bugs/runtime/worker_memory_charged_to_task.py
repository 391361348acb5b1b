"""A task that runs `true` is killed as out of memory, because the worker's own memory is counted.

Until its execve, a task's first process shares the worker's address space. If the worker directory is on a tmpfs, as
/tmp is on many systems, that address space includes the verified inputs. This is a race that needs a busy CPU, so the
script runs 8,000 tasks on 2 CPUs. With --control, `memory` is above the worker's own use.
"""

import os

from cluster_helper import IS_CONTROL, Cluster, enter_private_mount_namespace, exit_with_verdict

enter_private_mount_namespace()
with Cluster() as cluster:
    worker_directory = cluster.mount_tmpfs("scratch", "1g") / "worker"
    cpu_list = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    cluster.start_scheduler()
    cluster.start_worker(
        "worker", "--directory", worker_directory, "--cpus", 16, prefix=["taskset", "--cpu-list", cpu_list]
    )
    client = cluster.run_job(
        f"""
max_failed_tasks = 3

[axes]
part = 8000

[tasks.reference]
outputs = ["data"]
command = "head -c 60M /dev/urandom > out/data"

[tasks.step]
for = ["part"]
inputs = ["reference/data"]
memory = "{"200M" if IS_CONTROL else "50M"}"
retries = 0
command = ["true"]
""",
        timeout_seconds=170,
    )
    print(client.stderr)
kill_count = client.stderr.count("out of memory")
exit_with_verdict(
    kill_count > 0,
    f"{kill_count} tasks that run `true` were killed as out of memory, and run exited with {client.returncode}",
)
