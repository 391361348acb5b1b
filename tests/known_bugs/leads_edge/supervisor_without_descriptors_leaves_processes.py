"""A task with many process groups uses up the supervisor's descriptors, and survives its killed worker.

The supervisor keeps two sockets per process group until none is left, and then cannot open /proc. After SIGKILL for
the worker it reports the tasks as gone, and the second attempt starts beside processes of the first. Each `timeout`
of the task has a process group of its own. The hard limit is 1024. The last descriptor is used only with one parity,
so the worker is started without and then with an inherited one, as under flock(1). With --control, the limit is 4096.
"""

import contextlib
import os
import resource
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_scenario, wait_until

GROUP_COUNT = 540
DESCRIPTOR_LIMIT = 4096 if IS_CONTROL else 1024
JOB = """
[tasks.download]
outputs = ["done"]
results = ["done"]
command = '''
if [ "$HANDOFF_ATTEMPT" = 1 ]; then
  for index in $(seq %d); do timeout 100 sleep 100 & echo $! >> "$STATE/process_ids"; done
  touch "$STATE/first"
  wait
fi
touch "$STATE/second"
sleep 5
touch out/done
'''
"""


def is_running(process_id):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{process_id}/stat").read_text().split(") ")[1][0] not in "ZXT"
    return False


def count_overlapping_processes(inherits_descriptor):
    with Cluster(worker_count=0) as cluster, open(os.devnull) as inherited_file:
        options = {
            "environment": {"STATE": str(cluster.directory)},
            "preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT,) * 2),
            "pass_fds": [inherited_file.fileno()] if inherits_descriptor else [],
        }
        first_worker = cluster.start_worker("worker-0", **options)
        cluster.wait_for_workers(1)
        cluster.write_file("job.toml", JOB % GROUP_COUNT)
        cluster.start_process("run", "run", "job.toml", "--results", "out")
        wait_until((cluster.directory / "first").exists, "the first attempt has started its processes")
        process_ids = [int(text) for text in cluster.read_file("process_ids").split()]
        try:
            cluster.start_worker("worker-1", **options)
            cluster.wait_for_workers(2)
            time.sleep(2)
            first_worker.kill()
            killed_at = time.monotonic()
            wait_until((cluster.directory / "second").exists, "the second attempt has started")
            delay_s = time.monotonic() - killed_at
            time.sleep(3)
            running_count = sum(map(is_running, process_ids))
            print(
                f"inherits_descriptor={inherits_descriptor}: attempt 2 started after {delay_s:.2f} s; 3 s later, "
                f"{running_count} process groups of attempt 1 are running"
            )
            return running_count
        finally:
            for process_id in filter(is_running, process_ids):
                os.killpg(process_id, signal.SIGKILL)


def check_overlap():
    for inherits_descriptor in (False, True):
        if running_count := count_overlapping_processes(inherits_descriptor):
            return f"{running_count} process groups of attempt 1 run beside attempt 2"


run_scenario(check_overlap)
