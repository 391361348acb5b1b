"""A takeover at a results URL exits with 0, and yet the next --resume runs a task again.

The held job has lost a worker and rerun the random task `split`, which has left the input of `report` unchanged.
With --control, no worker is lost.

Duration: 5 s
"""

from scenario import run_scenario
from takeover_support import hold_job_after_rerun


def show_bug(cluster):
    resume_job = hold_job_after_rerun(cluster, f"file://{cluster.directory}/results")
    outcomes = [resume_job(), resume_job()]
    if outcomes != [(0, ["call"]), (0, [])]:
        return f"two resumes have the exit codes and tasks {outcomes}"


run_scenario(show_bug)
