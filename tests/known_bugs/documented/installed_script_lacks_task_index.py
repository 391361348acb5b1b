"""HANDOFF_TASK_INDEX is silently unset for an installed script, so every task of an array computes the same.

With --control, the command names the variable.
"""

from scenario import IS_CONTROL, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    script = cluster.directory / "simulate"
    script.write_text('echo "seed=$HANDOFF_TASK_INDEX" > out/x\n')
    job = f"""
        axes.replicate = ["a", "b"]
        [tasks.simulate]
        for = ["replicate"]
        outputs = ["x"]
        results = ["x"]
        command = "sh {script} {"$HANDOFF_TASK_INDEX" if IS_CONTROL else ""}"
    """
    results = run_job(cluster, job)
    if len(set(results.values())) != 2:
        return f"the job finished with {results}"


run_scenario(show_bug)
