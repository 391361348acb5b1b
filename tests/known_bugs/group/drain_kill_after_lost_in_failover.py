"""A failover forgets the deadline of an acknowledged `worker drain --kill-after`, so `--wait` does not return.

The trigger is SIGKILL of the leader before the deadline. --control kills a follower instead.

Duration: 50 s
"""

import signal

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict, wait_until

KILL_AFTER_SECONDS, TIMEOUT_SECONDS = 10, 45

with Group() as group:
    for index in MEMBERS:
        group.start_member(index)
    group.start_worker("first")
    group.wait_for_complete_group()
    group.run_command("submit", "--array", "1-1", "--", "sleep", "600")
    if not wait_until(lambda: group.query_json("tasks", 1)[0]["state"] == "running", 30):
        abort_setup("the task did not start within 30 s")
    group.start_worker("second")
    group.wait_for_workers(2)
    drain = group.start_process("drain", "worker", "drain", "first", "--kill-after", f"{KILL_AFTER_SECONDS}s", "--wait")
    wait_until(lambda: "draining" in [row["state"] for row in group.query_json("workers")], 10)
    group.stop_member((group.wait_for_complete_group() + IS_CONTROL) % 3, signal.SIGKILL)
    wait_until(lambda: drain.poll() is not None, TIMEOUT_SECONDS)
    exit_code = drain.poll()
    print(
        f"drain exit_code={exit_code}; workers={[(row['name'], row['state']) for row in group.query_json('workers')]}; "
        f"the task runs on worker={group.query_json('tasks', 1)[0]['worker']}"
    )
exit_with_verdict(
    exit_code != 0,
    f"the drain with --kill-after {KILL_AFTER_SECONDS}s has exit_code={exit_code} within {TIMEOUT_SECONDS} s",
)
