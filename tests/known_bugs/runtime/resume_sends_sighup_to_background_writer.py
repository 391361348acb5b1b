"""A scheduler restart kills a background writer with SIGHUP, and its truncated output is delivered.

timeout(1) runs the writer in a process group of its own. The supervisor resumes the shell first. The shell's last step
has ended during the pause, so it exits while the writer's group is still stopped, and the kernel sends SIGHUP to that
newly orphaned group. With --control, the scheduler keeps running.
"""

import time

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict, wait_until

LINE_COUNT = 170
TASK_COUNT = 8

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("worker", "--cpus", TASK_COUNT)
    client = cluster.start_job(f"""
[axes]
part = {TASK_COUNT}

[tasks.produce]
for = ["part"]
outputs = ["lines"]
results = ["lines"]
retries = 0
command = '''
timeout 1h bash -c 'for index in $(seq {LINE_COUNT}); do echo $index; sleep 0.1; done' > out/lines &
touch {cluster.directory}/started-$part
sleep 12
'''
""")
    wait_until(lambda: len(list(cluster.directory.glob("started-*"))) == TASK_COUNT, 30, "the start of the tasks")
    if not IS_CONTROL:
        cluster.scheduler.kill()
        time.sleep(14)  # Longer than the lease, so the supervisor pauses the tasks.
        cluster.start_scheduler()
    exit_code = client.wait(120)
    print(cluster.read_log("job"))
    line_counts = [
        len(path.read_text().splitlines()) for path in sorted(cluster.directory.glob("job-results/produce/*/lines"))
    ]
exit_with_verdict(
    exit_code != 0 or line_counts != [LINE_COUNT] * TASK_COUNT,
    f"run exited with {exit_code}, and the results have {line_counts} of {LINE_COUNT} lines",
)
