"""If no client is attached when a resume fails for a nondeterministic task, the next resume fails the same way.

With --control, the first resume is not detached.
"""

import os
import signal

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario, wait_until

JOB = """
axes.part = ["train", "test"]

[tasks.split]
outputs = ["halves"]
command = 'sleep 3; od -An -N8 -tx8 /dev/urandom > out/halves'

[tasks.use]
for = ["part"]
inputs = ["split/halves"]
outputs = ["score"]
results = ["score"]
command = 'cat in/split/halves > out/score'
"""


def check_resume():
    with Cluster() as cluster:
        cluster.write_file("job.toml", JOB)
        resume = ("run", "job.toml", "--results", "out", "--resume")
        require_exit_code(cluster.run_command(*resume), 0)
        os.remove(cluster.directory / "out/use/test/score")
        client = cluster.start_process("client", *resume)
        wait_until(lambda: "submitted job 2" in cluster.read_file("client.log"), "job 2 is submitted")
        if not IS_CONTROL:
            client.send_signal(signal.SIGINT)
        client.wait(60)
        require_exit_code(cluster.run_command("wait", 2), 1)
        result = cluster.run_command(*resume)
        if result.returncode != 0:
            return f"the next resume exited with {result.returncode} instead of recomputing the results downstream"


run_scenario(check_resume)
