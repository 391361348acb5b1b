"""A scheduler outage restarts a task with keep_logs that has a sleeping thread and prints much to a reopened log.

With --control, the task has no keep_logs.
"""

import signal
import sys
import time

from scenario import IS_CONTROL, make_task, run_scenario, wait_until

PROGRAM = """import sys, threading, time
open(sys.argv[1], "w").close()
threading.Thread(target=time.sleep, args=(8,)).start()
for _ in range(600):
    print("a" * 100000, flush=True)
    time.sleep(0.01)
"""


def show_bug(cluster):
    cluster.start_scheduler("--lease", "3s")
    cluster.start_worker(cpus=4)
    (cluster.directory / "log.py").write_text(PROGRAM)
    command = f"{sys.executable} {cluster.directory}/log.py {cluster.directory}/started; echo a > out/x"
    if not IS_CONTROL:
        command = f"[ -p /dev/stdout ] || exec touch out/x > /dev/stdout; {command}"
    job_id = cluster.submit([make_task(f"t{index}", command, keep_logs=not IS_CONTROL) for index in range(4)])
    wait_until((cluster.directory / "started").exists)
    cluster.scheduler.send_signal(signal.SIGSTOP)
    time.sleep(5)
    cluster.scheduler.send_signal(signal.SIGCONT)
    cluster.run("collect", job_id, "--results", cluster.directory / "results")
    if (attempt_count := cluster.get_status(job_id)["attempt_count"]) != (4 if IS_CONTROL else 8):
        return f"4 tasks took {attempt_count} attempts"


run_scenario(show_bug)
