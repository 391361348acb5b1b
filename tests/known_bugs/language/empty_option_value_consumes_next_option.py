"""`--results= --dry-run` runs the job into ./--dry-run.

Promise: An empty --results is refused, and --dry-run changes nothing.
Trigger: `--results=$UNSET --dry-run`. The empty value takes the next argument, so the job runs and its results go to
./--dry-run. With --control, the empty value is an argument of its own.
"""

import os

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, run_handoff

JOB = '[tasks.step]\noutputs = ["o"]\nresults = ["o"]\ncommand = "echo text > out/o"\n'
option = ["--results", ""] if IS_CONTROL else ["--results="]

problems = []
with create_directory({"job.toml": JOB}) as directory:
    process = run_handoff(directory, "run", "job.toml", "--local", "1", "--resume", *option, "--dry-run")
    if process.returncode != EXIT_REFUSED:
        problems.append(f"exit code {process.returncode}, and the directory has {sorted(os.listdir(directory))}")
exit_with_verdict(problems)
