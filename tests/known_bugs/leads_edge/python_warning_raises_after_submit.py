"""With warnings as errors, `submit_job` raises after it has submitted the job, and the id is lost.

With --control, warnings are not errors.
"""

import warnings

from harness import BINARY, IS_CONTROL, Cluster, import_python_client, run_scenario


def check_submit():
    handoff = import_python_client()
    with Cluster(worker_count=1) as cluster:
        job = handoff.Job("warning")
        job.add_file("unused", cluster.write_file("unused.txt", "text"))
        job.add_task("step", "sleep 30", memory=8000_000)
        job.add_task("other", "sleep 30", memory=8000)
        warnings.simplefilter("default" if IS_CONTROL else "error")
        try:
            handoff.Client(cluster.directory / "access", program=BINARY).submit_job(job)
        except Warning as error:
            if jobs := cluster.query_json("jobs"):
                return f"submit_job raised {type(error).__name__}, although job {jobs[0]['id']} is {jobs[0]['state']}"


run_scenario(check_submit)
