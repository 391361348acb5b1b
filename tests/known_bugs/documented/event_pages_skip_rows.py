"""`events --offset` skips rows if a job's queue of 5,000 events has dropped older ones since the previous page.

With --control, the job has fewer events.
"""

import re

from scenario import IS_CONTROL, make_task, run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker(cpus=100)
    early_count = 200 if IS_CONTROL else 2500  # Each failure makes two events.
    tasks = [{"name": f"early-{index}", "command": ["false"], "retries": 0} for index in range(early_count)]
    tasks += [make_task(f"late-{index}", "false", resources={"late": 1}) for index in range(10)]
    job_id = cluster.submit(tasks)
    wait_until(lambda: cluster.get_status(job_id)["task_counts"]["failed"] == early_count)
    events = cluster.get_json("events", job_id)
    offset = re.search(r"--offset (\d+)", cluster.run("events", job_id, "--limit", 100).stderr)[1]
    cluster.start_worker("--resource", "late=1")
    cluster.run("wait", job_id, exit_code=1)
    assert events[100] in cluster.get_json("events", job_id)
    if (event := cluster.get_json("events", job_id, "--offset", offset)[0]) != events[100]:
        return f"the second page starts with {event}, expected {events[100]}"


run_scenario(show_bug)
