"""`logs` of a running task that waits through a failover exits with 'invalid address ""', and `objects` calls intact
outputs "lost". The new leader answers before the task's worker has reported.

The trigger is SIGKILL of the leader, repeated for up to ROUND_COUNT rounds. --control kills a follower instead."""

import signal
from concurrent.futures import ThreadPoolExecutor

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict, wait_until

ROUND_COUNT = 10
JOB = """
[tasks.produce]
outputs = ["data"]
command = "echo 1 > out/data"
[tasks.consume]
inputs = ["produce/data"]
command = "echo started; sleep 600"
"""

errors = []
with Group() as group, ThreadPoolExecutor(8) as executor:
    for index in MEMBERS:
        group.start_member(index)
    group.start_worker("worker")
    group.wait_for_complete_group()
    group.run_command("submit", group.write_file("job.toml", JOB))
    if not wait_until(lambda: "started" in group.run_command("logs", 1, "consume", "--no-follow").stdout, 30):
        abort_setup("task consume did not start within 30 s")
    for _ in range(ROUND_COUNT):
        victim = (group.wait_for_complete_group() + IS_CONTROL) % 3
        group.wait_for_workers(1)
        group.stop_member(victim, signal.SIGKILL)
        logs = [executor.submit(group.run_command, "logs", 1, "consume", "--no-follow") for _ in range(4)]
        listings = [executor.submit(group.query_json, "objects", 1) for _ in range(4)]
        errors += [
            f"logs: exit_code={call.result().returncode} {call.result().stderr.strip()}"
            for call in logs
            if call.result().returncode != 0
        ]
        errors += [
            f"objects: {row['name']} has state={row['state']}"
            for call in listings
            for row in call.result()
            if row["state"] == "lost"
        ]
        group.start_member(victim)
        if any(error.startswith("logs") for error in errors):
            break
print(*sorted(set(errors)), sep="\n")
exit_with_verdict(bool(errors), f"{len(errors)} commands failed or answered wrongly")
