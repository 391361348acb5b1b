"""A journal record above etcd's request limit ends every term, and each new leader writes it again.

The trigger is a job with hold_on_failure and 200,000 tasks x 110 results, within the documented limits, whose first
task fails. Holding it is one record of 287 MB. --control has 10 results per task. Needs about 12 GB of memory.

Duration: 50 s
"""

import time

from group_harness import IS_CONTROL, MEMBERS, Group, abort_setup, exit_with_verdict

TIMEOUT_SECONDS = 100
JOB = f"""
max_failed_tasks = 1
hold_on_failure = "1h"
[axes]
sample = 200000
region = {10 if IS_CONTROL else 110}
[tasks.call]
for = ["sample"]
outputs = ["{{region}}.vcf"]
results = ["*"]
retries = 0
command = "exit 1"
"""


def list_term_errors(group):
    return [
        line
        for index in MEMBERS
        for line in group.read_log(f"member{index}").split("\n")
        if "no longer the leader: etcd" in line
    ]


with Group() as group:
    for index in MEMBERS:
        group.start_member(index)
    group.start_worker("worker")
    group.wait_for_complete_group()
    group.wait_for_workers(1)
    if (result := group.run_command("submit", group.write_file("job.toml", JOB), timeout_seconds=60)).returncode != 0:
        abort_setup(result.stderr)
    state, deadline = None, time.monotonic() + TIMEOUT_SECONDS
    while state != "held" and len(list_term_errors(group)) < 4 and time.monotonic() < deadline:
        time.sleep(1)
        state = (group.query_json("status", 1, timeout_seconds=15) or {}).get("state")
    errors = list_term_errors(group)
    print(
        f"state={state}, expected state=held; {len(errors)} terms ended with an error of etcd",
        *sorted(errors),
        sep="\n",
    )
exit_with_verdict(state != "held", "the group fails over without end" if state != "held" else "the job is held")
