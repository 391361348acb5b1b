"""After a scheduler outage, a task stays stopped for ever.

script(1) and su(1) stop themselves when they see their child stopped. The supervisor signals the processes outside
the leader's group once, in no particular order, so such a parent can stop itself after its only SIGCONT. This is a
race, so the script pauses 16 tasks 20 times, with --lease 1s. With --control, the scheduler keeps running.

Duration: 80 s
"""

import signal
import subprocess
import time

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict, wait_until

TASK_COUNT = 16
OUTAGE_COUNT = 20

with Cluster(["--lease", "1s"]) as cluster:
    cluster.start_scheduler()
    cluster.start_worker("worker", "--cpus", TASK_COUNT)
    finish_path = cluster.directory / "finish"
    client = cluster.start_job(f"""
[axes]
part = {TASK_COUNT}

[tasks.step]
for = ["part"]
command = '''
touch {cluster.directory}/started-$part
timeout 1h script -qec 'until [ -e {finish_path} ]; do sleep 0.5; done' /dev/null
echo finished
'''
""")
    wait_until(lambda: len(list(cluster.directory.glob("started-*"))) == TASK_COUNT, 30, "the start of the tasks")
    for _index in range(OUTAGE_COUNT):
        if not IS_CONTROL:
            cluster.scheduler.send_signal(signal.SIGSTOP)
        time.sleep(1.4)
        cluster.scheduler.send_signal(signal.SIGCONT)
        time.sleep(1.2)
    finish_path.touch()
    try:
        exit_code = client.wait(30)
    except subprocess.TimeoutExpired:
        exit_code = None
    process_lines = subprocess.run(
        ["ps", "-eww", "-o", "stat,args"], capture_output=True, text=True
    ).stdout.splitlines()
    stopped_count = sum(line.startswith("T") and str(finish_path) in line for line in process_lines)
    print(cluster.run_command("tasks", "1").stdout, cluster.run_command("workers").stdout)
exit_with_verdict(
    exit_code is None and stopped_count > 0,
    f"the exit code of run is {exit_code}, and {stopped_count} processes are stopped 30 s after the last outage",
)
