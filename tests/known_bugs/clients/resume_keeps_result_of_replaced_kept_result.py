"""A result that was made from a kept result stays current although a concurrent job replaced that result.

Job 2 (`--resume --only test`) reads the kept result of the nondeterministic task `split`. While it runs, the user
deletes that result and recomputes it with job 3 (`--only split`, without --resume). The final --resume then keeps the
new `split` together with the `test` of the old one. With --control, job 3 has --resume.
"""

import os

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario, wait_until

JOB = """
[tasks.split]
outputs = ["half"]
results = ["half"]
command = 'od -An -N8 -tx8 /dev/urandom > out/half'

[tasks.test]
inputs = ["split/half"]
outputs = ["score"]
results = ["score"]
command = 'touch DIRECTORY/started; until [ -e DIRECTORY/continue ]; do sleep 0.1; done; cat in/split/half > out/score'
"""


def check_resume():
    with Cluster() as cluster:
        cluster.write_file("job.toml", JOB.replace("DIRECTORY", str(cluster.directory)))
        run = ("run", "job.toml", "--results", "out")
        require_exit_code(cluster.run_command(*run, "--only", "split"), 0)
        client = cluster.start_process("client", *run, "--resume", "--only", "test")
        wait_until((cluster.directory / "started").exists, "task test has started")
        os.remove(cluster.directory / "out/split/half")
        require_exit_code(cluster.run_command(*run, "--only", "split", *(["--resume"] if IS_CONTROL else [])), 0)
        cluster.write_file("continue", "")
        print(f"job 2 exited with {client.wait(60)}: {cluster.read_file('client.log').splitlines()[-1]}")
        require_exit_code(cluster.run_command(*run, "--resume"), 0)
        half, score = cluster.read_file("out/split/half"), cluster.read_file("out/test/score")
        if half != score:
            return f"--resume exited with 0, but split/half is {half!r} and test/score was made from {score!r}"


run_scenario(check_resume)
