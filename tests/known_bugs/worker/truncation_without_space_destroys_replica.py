"""On a disk without space for a copy, open(O_RDONLY | O_TRUNC) of an input destroys its replica despite the lease.

With --control, the disk has space for a copy.
"""

import sys

from scenario import IS_CONTROL, count_lines, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker("--disk-limit", "500MB" if IS_CONTROL else "40MB")
    counter = cluster.directory / "counter"
    program = "import os; os.open('in/produce/x', os.O_RDONLY | os.O_TRUNC)"
    job = [
        make_task("produce", f"echo >> {counter}; head -c 15MB /dev/urandom > out/x", results=[], disk="16MB"),
        make_task(
            "truncate", f'{sys.executable} -c "{program}"; touch out/x', "produce/x", wrapper=["env"], disk="1MB"
        ),
    ]
    run_job(cluster, job, exit_code=None)
    if (run_count := count_lines(counter)) != 1:
        return f"without a fault, the producer had run_count={run_count}"


run_scenario(show_bug)
