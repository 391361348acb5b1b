""" "No space left on device" about another device repeats a task without limit.

Promise: A failing task gets `retries` further attempts, and after 10 errors of a worker further ones count as its own.
The worker's file system (a private tmpfs; requires root) has 500 MB free. The task has a 20 MB directory input and a
small `disk` hint, and always fails with "No space left on device" about another device. --control fails with another
message.
"""

import subprocess

from cluster import BINARY, IS_CONTROL, Cluster, exit_with_verdict, holds_within

MAX_ATTEMPT_COUNT = 40
FAILING_COMMAND = "cat in/index/d/missing" if IS_CONTROL else "cat in/index/d/table > /dev/full"

with Cluster() as cluster:
    cluster.start_scheduler()
    mount_point = cluster.directory / "disk"
    mount_point.mkdir()
    cluster.processes.append(
        subprocess.Popen(
            [
                "unshare",
                "--mount",
                "sh",
                "-c",
                'mount -t tmpfs -o size=500m tmpfs "$0" && exec "$@"',
                mount_point,
                BINARY,
                "worker",
                "--directory",
                mount_point / "w0",
                "--name",
                "w0",
                "--listen",
                "127.0.0.1:0",
                "--cpus",
                "1",
            ],
            env=cluster.environment,
            stderr=subprocess.DEVNULL,
        )
    )
    cluster.wait_for_workers("w0")
    job_path = cluster.write_file(
        "job.toml",
        f"""
[tasks.index]
outputs = ["d"]
command = "mkdir out/d; head -c 20000000 /dev/urandom > out/d/table"

[tasks.export]
inputs = ["index/d"]
disk = "1MB"
retries = 0
command = "echo start >> {cluster.directory}/starts; sleep 0.2; {FAILING_COMMAND}"
""",
    )
    cluster.run_command("submit", job_path)
    holds_within(lambda: cluster.get_job_state(1) == "failed" or cluster.count_lines("starts") >= MAX_ATTEMPT_COUNT, 90)
    state, start_count = cluster.get_job_state(1), cluster.count_lines("starts")
    print(f"state={state} start_count={start_count} workers={cluster.get_worker_states()}")
    print(cluster.format_events(1).splitlines()[-1])

exit_with_verdict(
    start_count > 11,
    f"a task with retries=0 ran {start_count} times, and the job is {state}",
    f"start_count={start_count}",
)
