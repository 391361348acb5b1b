"""A task with an exact `disk` hint is started on less space and killed, also with `rerun = "never"`.

Promise: docs/workers.md: only "a task that writes more than expected is killed and restarts".
The job fits one disk and has exact `disk` hints. Its input file is kept on both workers for reruns, so a later task
with rerun = "never" finds less free space than its hint. It must wait for the space. --control has larger disks.
"""

import os

from cluster import IS_CONTROL, Cluster, exit_with_verdict

with Cluster() as cluster:
    cluster.start_scheduler()
    for name in ["w0", "w1"]:
        cluster.start_worker(name, "--cpus", 1, "--disk-limit", "200MB" if IS_CONTROL else "100MB")
    cluster.wait_for_workers("w0", "w1")
    (cluster.directory / "reads").write_bytes(os.urandom(40000000))
    job_path = cluster.write_file(
        "job.toml",
        f"""
[files]
reads = "reads"

[tasks.count]
inputs = ["files/reads"]
outputs = ["n"]
disk = "1MB"
command = "wc -c < in/files/reads > out/n"

[tasks.acquire]
inputs = ["count/n"]
rerun = "never"
outputs = ["n"]
results = ["n"]
disk = "70MB"
command = '''
echo start >> {cluster.directory}/starts
for i in $(seq 69); do head -c 1000000 /dev/zero >> scratch; sleep 0.02; done
wc -c < scratch > out/n
'''
""",
    )
    result = cluster.run_command("run", job_path, "--results", "results", timeout_seconds=120)
    print(result.stderr.splitlines()[-1], cluster.format_events(1), sep="\n")
    start_count = cluster.count_lines("starts")

exit_with_verdict(
    start_count != 1,
    f"the task stayed within its hint, and was killed for space; start_count={start_count}",
    "the task ran once",
)
