"""A task fails although its output is complete, because a helper that the command has killed exits with code 1.

The command starts a server, writes its output, and ends with `kill $!`. The server handles SIGTERM and exits with code
1. Release 0.4.0 saves the output. With --control, the server exits with code 0.
"""

import sys

from harness import IS_CONTROL, Cluster, SetupError, run_scenario

SERVER = f"""
import pathlib, signal, sys, time

def handle_signal(*arguments):
    time.sleep(0.05)
    sys.exit({0 if IS_CONTROL else 1})

signal.signal(signal.SIGTERM, handle_signal)
pathlib.Path("ready").touch()
time.sleep(60)
"""
JOB = f"""
files.server = "server.py"
axes.index = 4

[tasks.query]
for = ["index"]
inputs = ["files/server"]
outputs = ["answer"]
results = ["answer"]
retries = 0
command = '''
{sys.executable} in/files/server &
until [ -e ready ]; do sleep 0.05; done
echo complete > out/answer
kill $!
sleep 0.02
'''
"""


def check_task():
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("server.py", SERVER)
        cluster.write_file("job.toml", JOB)
        result = cluster.run_command("run", "job.toml", "--results", "out")
        if "may be incomplete" in result.stderr:
            return "the task failed because of the exit code of a process that its command had killed"
        if result.returncode != 0:
            raise SetupError(f"run exited with {result.returncode} for another reason")


run_scenario(check_task)
