"""On a worker with thousands of task processes, the pause comes after the reassignment, so attempts overlap.

The worker hangs. Its supervisor must pause the tasks between the end of the lease and the reassignment, a fifth of a
lease later, but TaskPauser::pause_tasks scans all processes before it stops any, and stops one level of the trees per
pass. The script has 1,500 processes and a lease of 1 s. With --control, it has 200 processes.

Duration: 15 s
"""

import os
import signal
import time

from scenario import IS_CONTROL, holds_within, run_scenario, wait_until

TASK_COUNT = 48
SLEEPER_COUNT = 1 if IS_CONTROL else 28


def show_bug(cluster):
    times, fifo, gate = (cluster.directory / name for name in ("times", "fifo", "gate"))
    times.mkdir()
    os.mkfifo(fifo)
    cluster.start_scheduler("--lease=1s")
    worker = cluster.start_worker(name="first", cpus=TASK_COUNT)
    cluster.submit(f"""
axes.index = {TASK_COUNT}

[tasks.work]
for = ["index"]
command = '''
if [ -e {gate} ]; then echo $EPOCHREALTIME > {times}/$index.second; exit 0; fi
for ((count = 0; count < {SLEEPER_COUNT}; count++)); do sleep 600 & done
exec 9<> {fifo}
( ( while :; do echo $EPOCHREALTIME >> {times}/$index.first; read -t 0.1 -u 9 || true; done ); true ); true'''
""")
    wait_until(lambda: len(os.listdir(times)) == TASK_COUNT, "all tasks run")
    cluster.start_worker(name="second", cpus=TASK_COUNT)
    gate.touch()
    worker.process.send_signal(signal.SIGSTOP)
    holds_within(lambda: len(os.listdir(times)) == 2 * TASK_COUNT, 60)
    time.sleep(3)

    def read_last_time(path):
        return max(map(float, path.read_text().split()), default=0)

    overlaps = [read_last_time(path.with_suffix(".first")) - read_last_time(path) for path in times.glob("*.second")]
    if max(overlaps, default=0) > 0:
        return f"a first attempt wrote {max(overlaps):.2f} s after the start of its task's second attempt"


run_scenario(show_bug)
