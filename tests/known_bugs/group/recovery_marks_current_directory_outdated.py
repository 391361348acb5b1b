""" "start one member on the lost member's directory" fails, and marks that directory outdated for good, if any worker
has joined the survivor's journal meanwhile.

Two members and a worker lose power while the third member lags. The operator recovers from the survivor. The first
worker returns and the group exits with "outdated copy", as documented. The operator then follows the first bullet of
docs/failover.md. The trigger is a second worker that joined the survivor's group; --control has none.
"""

import os
import shutil
import signal
import time

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict, wait_until


def kill_members(group):
    for index in MEMBERS:
        if group.get_member(index).poll() is None:
            os.killpg(group.get_member(index).pid, signal.SIGKILL)
        group.get_member(index).wait()


def restart_members(group, kept_index):
    """Starts member `kept_index` on its directory, and the other two on empty ones."""
    for index in MEMBERS:
        if index != kept_index:
            shutil.rmtree(group.get_state_directory(index), ignore_errors=True)
        group.start_member(index)


def list_outdated_errors(group):
    return [group.read_last_line(f"member{index}") for index in MEMBERS if group.get_member(index).poll() is not None]


with Group() as group:
    for index in MEMBERS:
        group.start_member(index)
    first_worker = group.start_worker("first")
    leader = group.wait_for_complete_group()
    group.wait_for_workers(1)
    survivor = (leader + 1) % 3
    os.killpg(group.get_member(survivor).pid, signal.SIGSTOP)
    group.run_command("submit", "--array", "1-1", "--", "sleep", "600")
    wait_until(lambda: group.query_json("tasks", 1)[0]["state"] == "running", 20)
    time.sleep(1)
    os.killpg(first_worker.pid, signal.SIGSTOP)
    kill_members(group)
    os.rename(group.get_state_directory(leader), group.get_path("current"))

    restart_members(group, survivor)
    group.wait_for_complete_group()
    if not IS_CONTROL:
        second_worker = group.start_worker("second")
        group.wait_for_workers(1)
    os.killpg(first_worker.pid, signal.SIGCONT)
    if not wait_until(lambda: list_outdated_errors(group), 30):
        abort_setup("the survivor's journal was not reported as outdated")
    print("on the survivor's journal:", list_outdated_errors(group)[0][:150])

    kill_members(group)
    shutil.rmtree(group.get_state_directory(leader))
    os.rename(group.get_path("current"), group.get_state_directory(leader))
    restart_members(group, leader)
    errors = wait_until(lambda: list_outdated_errors(group), 15)
    print("on the current journal:", errors[0][:150] if errors else "no error")
    if errors:
        os.killpg(second_worker.pid, signal.SIGKILL)
        kill_members(group)
        restart_members(group, leader)
        errors = wait_until(lambda: list_outdated_errors(group), 15)
        print("on the current journal, without the second worker:", errors[0][:150] if errors else "no error")
    job_count = 0 if errors else len(group.query_json("jobs"))
exit_with_verdict(job_count != 1, f"job_count={job_count} after the documented recovery, expected job_count=1")
