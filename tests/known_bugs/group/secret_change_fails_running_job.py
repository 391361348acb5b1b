""" "To change the secret, make a new file, copy it to every machine, and restart the scheduler and the workers. The
jobs continue." They fail if the workers are restarted one after another.

A worker with the old secret cannot drain, so its stop takes the whole --drain-timeout of 60 s. Once the first worker is
back, the others are declared lost after 12 s, and their irreplaceable objects after another 20 s. All settings are the
defaults. --control stops all workers at the same time.

Duration: 40 s
"""

import os
import time

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict, wait_until

WORKERS = ["worker0", "worker1", "worker2"]
JOB = """
[axes]
sample = 24
[tasks.download]
for = ["sample"]
outputs = ["reads"]
rerun = "never"
command = "echo $sample > out/reads"
[tasks.index]
outputs = ["index"]
command = "while [ ! -e GATE ]; do sleep 0.2; done; touch out/index"
[tasks.align]
for = ["sample"]
inputs = ["download/reads", "index/index"]
command = "cat in/download/reads"
"""


def has_failed_tasks(group):
    return group.query_json("status", 1)["task_counts"]["failed"] > 0


with Group() as group:
    for index in MEMBERS:
        group.start_member(index)
    for name in WORKERS[1:]:
        group.start_worker(name)
    group.wait_for_complete_group()
    group.wait_for_workers(2)
    group.run_command("submit", group.write_file("job.toml", JOB.replace("GATE", group.get_path("gate"))))
    if not wait_until(lambda: group.query_json("status", 1)["task_counts"]["finished"] == 24, 30):
        abort_setup("the download tasks did not finish within 30 s")
    group.start_worker(WORKERS[0])  # It has no copy, like most workers of a large cluster for any one object.
    group.wait_for_workers(3)

    group.run_command(
        "access", "create", *(f"--scheduler={address}" for address in group.addresses), "--output", "new-access"
    )
    os.rename(group.get_path("new-access"), group.access_path)
    for index in MEMBERS:
        group.stop_member(index)
        group.start_member(index)
    group.wait_for_complete_group()
    start = time.monotonic()
    for batch in [WORKERS] if IS_CONTROL else [[name] for name in WORKERS]:
        for name in batch:
            group.processes[name].terminate()
        wait_until(
            lambda batch=batch: (
                all(group.processes[name].poll() is not None for name in batch) or has_failed_tasks(group)
            ),
            70,
            0.5,
        )
        if has_failed_tasks(group):
            break
        for name in batch:
            print(
                f"{name} exited after {time.monotonic() - start:.0f} s with "
                f"exit_code={group.processes[name].poll()}, and is started again"
            )
            group.start_worker(name)
    group.write_file("gate", "")
    group.run_command("wait", 1, timeout_seconds=30)
    status = group.query_json("status", 1)
    print(
        f"after {time.monotonic() - start:.0f} s: state={status['state']} failed={status['task_counts']['failed']}",
        *status["errors"][:1],
    )
exit_with_verdict(status["state"] != "finished", f"the job has state={status['state']} after the change of the secret")
