"""With --rerun-env REF, a GPU job fails instead of recomputing, because a CPU worker still has the earlier REF.

The plan compares with all connected workers, and keeps the results. The scheduler compares with those that fit a task,
and fails the job before any task. With --control, there is no CPU worker.

Duration: 5 s
"""

from reference_workers import resume_job, run_with_old_reference, start_worker
from scenario import IS_CONTROL, run_scenario


def show_bug(cluster):
    run_with_old_reference(cluster, ["gpu1"])
    if not IS_CONTROL:
        start_worker(cluster, "old", has_gpu=False)
    start_worker(cluster, "new", has_gpu=True)
    process, tree = resume_job(cluster, ["gpu1", "gpu2"], "--rerun-env=REF")
    if process.returncode != 0 or tree != {"gpu1/x": "new\n", "gpu2/x": "new\n"}:
        return f"the resume exited with {process.returncode} and the results {tree}"


run_scenario(show_bug)
