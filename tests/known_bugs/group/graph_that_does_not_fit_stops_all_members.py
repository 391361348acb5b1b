"""A graph that cannot be stored must fail only its submit. In a group, all three members exit instead, and
again after each restart, because the submit is repeated.

Each state directory is a tmpfs of 300 MiB in a private mount namespace, so this needs root. The trigger is a graph of
120 MB, which would fit without etcd's scratch files. --control submits the same graph to a single scheduler."""

import json
import os
import subprocess
import sys
import time

from group_harness import IS_CONTROL, MEMBERS, Group, exit_with_verdict

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])

members = [0] if IS_CONTROL else MEMBERS
with Group() as group:
    try:
        group.write_access_file("access", [group.addresses[index] for index in members])
        for index in members:
            os.mkdir(group.get_state_directory(index))
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=300m", "state", group.get_state_directory(index)], check=True
            )
            group.start_member(index)
        group.start_worker("worker")
        group.wait_for_workers(1)
        lines = [
            json.dumps({"name": f"task{index}", "command": f"true # {index} " + "x" * 100_000}) for index in range(1200)
        ]
        submit = group.start_process("submit", "submit", group.write_file("job.jsonl", "\n".join(lines)))
        exit_counts, deadline = [0 for _ in members], time.monotonic() + 60
        while submit.poll() is None and min(exit_counts) < 3 and time.monotonic() < deadline:
            time.sleep(1)
            for index in members:
                if group.get_member(index).poll() is not None:  # As a service manager would.
                    print(f"member{index}: {group.read_last_line(f'member{index}')}")
                    exit_counts[index] += 1
                    group.start_member(index)
        exit_code = submit.poll()
        print(f"submit exit_code={exit_code}: {group.read_last_line('submit')}")
    finally:
        for index in members:
            subprocess.run(["umount", "--lazy", group.get_state_directory(index)])
exit_with_verdict(
    any(exit_counts) or exit_code is None,
    f"the schedulers' exit_counts={exit_counts}, the submit's exit_code={exit_code}",
)
