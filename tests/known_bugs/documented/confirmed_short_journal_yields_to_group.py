"""A confirmed journal that is shorter than the journal at the conversion is replaced by the abandoned group's.

The operator returns to a backup from long before the conversion, and a worker marks it. All three members then start
with the printed --confirm-journal. With --control, the backup is from the time of the conversion.
"""

import re

from scenario import IS_CONTROL, Group, holds_within, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    worker = cluster.start_worker()
    cluster.kill_scheduler()
    group = Group(cluster, "--lease=2s")
    backup = group.save_directory(0)
    group.write_access_file(cluster.access_file, group.addresses[:1])
    if not IS_CONTROL:
        cluster.start_scheduler()
        for _ in range(10):
            cluster.submit('[tasks.t]\ncommand = "true"\n')
        cluster.kill_scheduler()
    group.write_access_file(cluster.access_file, group.addresses)
    group.start_members()
    group.wait_for_all_members()
    run_job(cluster, [make_task("task", "echo 1 > out/x")])
    group.kill_members()
    group.replace_directory(0, backup)
    group.write_access_file(cluster.access_file, group.addresses[:1])
    group.start_members(0)
    assert group.processes[0].wait(60) == 1
    worker.kill()
    group.arguments += (re.findall(r"--confirm-journal \w+", cluster.read_log("member-0"))[-1].replace(" ", "="),)
    group.write_access_file(cluster.access_file, group.addresses)
    group.start_members()
    if holds_within(lambda: list(group.directories[0].glob("journal-replaced-*")), 15):
        return "the confirmed journal remains only in journal-replaced-*"


run_scenario(show_bug)
