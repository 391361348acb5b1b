"""`submit --results`, `wait` and `cluster stop` leave a collector that never exits and blocks the results directory.

docs/commands.md says that `wait` includes the collection. It returns at the job's end, when the detached collector
still needs the scheduler for its last requests. With --control, the script waits for the collector's exit before
`cluster stop`.

Duration: 15 s
"""

import contextlib
import os
from pathlib import Path

from harness import run_handoff
from scenario import IS_CONTROL, holds_within, run_scenario, wait_until

TASK_COUNT = 20
MAX_TRIAL_COUNT = 5
JOB = f"""
axes.sample = {[str(index) for index in range(TASK_COUNT)]}
[tasks.call]
for = ["sample"]
outputs = ["calls"]
results = ["calls"]
command = "echo $sample > out/calls"
[tasks.check]
for = ["sample"]
inputs = ["call/calls"]
command = "test -s in/call/calls"
"""


def list_processes(directory, command):
    """Returns the ids of the processes of `handoff COMMAND` that have an argument below the scenario's `directory`."""
    process_ids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            arguments = os.fsdecode((path / "cmdline").read_bytes()).split("\0")
            if arguments[1:2] == [command] and any(argument.startswith(f"{directory}/") for argument in arguments):
                process_ids.append(int(path.name))
    return process_ids


def show_bug(cluster):
    job_file = cluster.write_job(JOB)
    directory = cluster.directory / "local"
    access = ["--access", directory / "access"]
    for trial in range(1, MAX_TRIAL_COUNT + 1):
        results = ["--results", cluster.directory / f"results-{trial}"]
        run_handoff("cluster", "start", "--workers", 1, "--cpus", 3, "--directory", directory)
        if trial == 1:  # With a live job, `cluster stop` does not spend time on draining the workers.
            run_handoff("submit", "--array", 1, *access, "--", "sleep", 3600)
        job_id = int(run_handoff("submit", job_file, *results, *access).stdout)
        run_handoff("wait", job_id, *access)
        if IS_CONTROL:
            wait_until(lambda: not list_processes(cluster.directory, "collect"))
        run_handoff("cluster", "stop", *access)
        if holds_within(lambda: not list_processes(cluster.directory, "collect"), 5):
            continue
        resume = run_handoff("run", job_file, *results, "--resume", "--local", 1, exit_code=None)
        if resume.returncode != 0:
            return f"trial {trial}: `run --resume` has exit_code={resume.returncode}: {resume.stderr.strip()}"
    return None


run_scenario(show_bug)
