"""A recovery from one surviving member, once confirmed, lacks a job that the other two had acknowledged.

The survivor was paused during the submit. With --control, it has the job before the others are lost.
"""

import signal
import time

from scenario import IS_CONTROL, Group, make_task, run_scenario, wait_until


def wait_for_equal_journals(cluster):
    wait_until(lambda: len({row["journal_position"] for row in cluster.get_json("schedulers")}) == 1)


def show_bug(cluster):
    group = Group(cluster)
    group.start_members()
    leader, follower, survivor = group.wait_for_all_members()
    # If the survivor had stored nothing from a leader, the group would start without a confirmation.
    cluster.submit([make_task("earlier", "touch out/x")])
    wait_for_equal_journals(cluster)
    if not IS_CONTROL:
        group.processes[survivor].send_signal(signal.SIGSTOP)
    job_id = cluster.submit([make_task("task", "touch out/x")])
    if IS_CONTROL:
        wait_for_equal_journals(cluster)
    group.kill_members()
    time.sleep(1)  # Each etcd ends with its member.
    for index in (leader, follower):
        group.replace_directory(index, None)
    group.start_members()
    group.confirm_journal(survivor)
    group.wait_for_all_members()
    if len(cluster.get_json("jobs")) < 2:
        return f"the group serves without the acknowledged job_id={job_id}"


run_scenario(show_bug)
