"""A task changes the mode of a shared input and restores it. A concurrent task delivers the mode between the two.

The worker compares the attributes every 250 ms, so the script tries several jobs.
With --control, the tasks have copies.
"""

import shutil

from scenario import IS_CONTROL, make_task, run_job, run_scenario

TRIAL_COUNT = 30


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker(cpus=2)
    keys = {"wrapper": ["env"], "copy_inputs": IS_CONTROL}
    for trial in range(TRIAL_COUNT):
        started, changed, read, restored = (cluster.directory / f"{trial}-{step}" for step in range(4))
        wait = "wait_for() { until [ -e $1 ]; do sleep 0.005; done; }"
        change = f"wait_for {started}; chmod 700 in/p/x; touch {changed}; wait_for {read}; chmod 755 in/p/x"
        inspect = f"touch {started}; wait_for {changed}; stat -c %a in/p/x > out/x; touch {read}; wait_for {restored}"
        job = [
            make_task("p", "head -c 2MB /dev/zero > out/x", results=[]),
            make_task("first", "touch out/x", "p/x", **keys),  # It gets a private copy.
            make_task("change", f"{wait}; {change}; touch {restored} out/x", "p/x", "first/x", **keys),
            make_task("inspect", f"{wait}; {inspect}", "p/x", "first/x", **keys),
        ]
        if (mode := run_job(cluster, job)["inspect/x"].strip()) != "755":
            return f"the job exited with 0, and a task has delivered mode={mode}, which another task had set"
        shutil.rmtree(cluster.directory / "results")


run_scenario(show_bug)
