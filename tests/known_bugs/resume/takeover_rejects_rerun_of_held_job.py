"""The resume of a held job discards the held output of a finished task, runs that task again, and fails.

The held job has lost a worker and rerun the random task `split`, which has left its result and the input of `report`
unchanged. With --control, no worker is lost.

Duration: 5 s
"""

from scenario import run_scenario
from takeover_support import hold_job_after_rerun


def show_bug(cluster):
    resume_job = hold_job_after_rerun(cluster, cluster.directory / "results")
    exit_code, task_names = resume_job()
    if exit_code != 0 or task_names != ["call"]:
        return f"the resume ran {task_names} and has exit_code={exit_code}, expected ['call'] and 0"


run_scenario(show_bug)
