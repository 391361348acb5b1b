"""Python: a `bytes` results directory becomes its repr.

Promise: The Python client keeps the exact bytes of a path, or raises TypeError at once.
Trigger: `results_directory` is `bytes`, or an os.PathLike for bytes. The results go to a directory that is named after
the repr, and the call returns normally. With --control, the path is text.
"""

import os
import sys

from job_helper import IS_CONTROL, PROGRAM, create_directory, exit_with_verdict

sys.path.insert(0, os.path.abspath("python"))
from handoff import Client, Job

problems = []
with create_directory() as directory:
    os.chdir(directory)
    job = Job("example")
    job.add_task("task", "echo text > out/o", outputs=["o"], results=["o"])
    try:
        status = Client(program=PROGRAM).run_job(job, "results" if IS_CONTROL else b"results", local_worker_count=1)
        if not (directory / "results/task/o").exists():
            problems.append(f"run_job returned state={status.state}, and the results are in {os.listdir(directory)}")
    except TypeError as error:
        print(f"refused: {error}")
    os.chdir("/")
exit_with_verdict(problems)
