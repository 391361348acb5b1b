"""A deposed leader answers /metrics with its old state: it calls itself the leader, and a cancelled job running.

The trigger pauses the leader. The job is cancelled through the new leader, and 2 s later a request is sent to the old
one, which then continues. --control pauses a follower.
"""

import signal
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict

ROUND_COUNT = 6


def fetch_metrics(address, token):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return opener.open(f"http://{address}/metrics?token={token}", timeout=20).read().decode().split("\n")


stale_lines = []
with Group() as group, ThreadPoolExecutor(1) as executor:
    http_addresses = [group.allocate_address() for _ in MEMBERS]
    for index in MEMBERS:
        group.start_member(index, "--http", http_addresses[index])
    group.wait_for_complete_group()
    with open(f"{group.get_state_directory(0)}/dashboard-token") as stream:
        token = stream.read().strip()
    for _ in range(ROUND_COUNT):
        paused = (group.wait_for_complete_group() + IS_CONTROL) % 3
        job_id = int(group.run_command("submit", "--array", "1-1", "--", "true").stdout)
        group.get_member(paused).send_signal(signal.SIGSTOP)
        if (result := group.run_command("cancel", job_id)).returncode != 0:
            abort_setup(result.stderr)
        time.sleep(2)
        request = executor.submit(fetch_metrics, http_addresses[paused], token)
        time.sleep(0.3)
        group.get_member(paused).send_signal(signal.SIGCONT)
        if stale_lines := [line for line in request.result() if line.startswith('handoff_jobs{state="running"}')]:
            break
exit_with_verdict(bool(stale_lines), f"after the acknowledged cancel, the paused member reports {stale_lines}")
