"""A scheduler restart gives a truncated result with exit code 0 to a task whose shell has job control.

The supervisor resumes the shell's process group before the other groups of the task, so the shell sees its job as
stopped and continues with the next command. With --control, the scheduler keeps running.
"""

import time

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict, wait_until

LINE_COUNT = 150

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("worker")
    started_path = cluster.directory / "started"
    client = cluster.start_job(f"""
[tasks.merge]
outputs = ["all.txt"]
results = ["all.txt"]
retries = 0
command = '''
set -m
write_lines() {{ for index in $(seq {LINE_COUNT}); do echo "$index"; sleep 0.1; done; }}
write_lines > part1 &
write_lines > part2 &
touch {started_path}
wait
cat part1 part2 > out/all.txt
'''
""")
    wait_until(started_path.exists, 30, "the task's start")
    if not IS_CONTROL:
        cluster.scheduler.kill()
        time.sleep(12)  # Longer than the lease, so the supervisor pauses the task.
        cluster.start_scheduler()
    exit_code = client.wait(120)
    print(cluster.read_log("job"))
    result_path = cluster.directory / "job-results/merge/all.txt"
    line_count = len(result_path.read_text().splitlines()) if result_path.exists() else None
exit_with_verdict(
    exit_code != 0 or line_count != 2 * LINE_COUNT,
    f"run exited with {exit_code}, and the result has {line_count} of {2 * LINE_COUNT} lines",
)
