"""A resume with no GPU task to run keeps the GPU results of an earlier REF, because a CPU worker still has that value.

The plan compares with all connected workers. The scheduler compares with those that fit a kept task only if the job has
a remaining task for them. With --control, there is no CPU worker.

Duration: 5 s
"""

from reference_workers import resume_job, run_with_old_reference, start_worker
from scenario import IS_CONTROL, run_scenario


def show_bug(cluster):
    run_with_old_reference(cluster, ["gpu1"])
    if not IS_CONTROL:
        start_worker(cluster, "old", has_gpu=False)
    start_worker(cluster, "new", has_gpu=True)
    process, tree = resume_job(cluster, ["gpu1"])
    if process.returncode == 0 and tree != {"gpu1/x": "new\n"}:
        return f"the resume exited with 0 and the results {tree}"


run_scenario(show_bug)
