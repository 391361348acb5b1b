"""On an outdated journal, the leader must exit with "outdated copy". If a submit is waiting for the group, it hangs
instead, prints nothing, and is still listed as the leader.

The survivor has missed the last job. A large job makes its restore take long enough for the worker's Hello to be in the
first turn. The trigger is a `submit` that was started before the outage and is retrying; --control has none.

Duration: 80 s
"""

import os
import shutil
import signal
import time

from group_harness import IS_CONTROL, MEMBERS, Group, exit_with_verdict, wait_until

with Group() as group:
    for index in MEMBERS:
        group.start_member(index)
    group.start_worker("worker")
    leader = group.wait_for_complete_group()
    group.wait_for_workers(1)
    group.run_command("submit", "--array", "1-3000000", "--", "sleep", "600")
    time.sleep(3)
    survivor, third = (leader + 1) % 3, (leader + 2) % 3
    os.killpg(group.get_member(survivor).pid, signal.SIGSTOP)
    group.run_command("submit", "--array", "1-1", "--", "true")
    time.sleep(1)
    os.killpg(group.get_member(third).pid, signal.SIGSTOP)
    if not IS_CONTROL:
        group.start_process("submit", "submit", "--array", "1-1", "--", "true")
    time.sleep(0.5)
    for index in MEMBERS:
        os.killpg(group.get_member(index).pid, signal.SIGKILL)
        group.get_member(index).wait()
    for index in MEMBERS:
        if index != survivor:
            shutil.rmtree(group.get_state_directory(index))
        group.start_member(index)
    has_exited = wait_until(lambda: group.get_member(survivor).poll() is not None, 60)
    print(f"survivor index={survivor}: has_exited={has_exited} states={group.get_states()}")
    print("last log line:", group.read_last_line(f"member{survivor}")[:160])
exit_with_verdict(
    not has_exited, "the leader has exited" if has_exited else "the leader neither exits nor answers for 60 s"
)
