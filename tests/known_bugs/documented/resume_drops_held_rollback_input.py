"""A resume deletes the `never` output that a job was held to keep, if the results that derive from it are delivered.

With --control, that output has 1 MB instead of 45 MB, so the job is not held.

Duration: 40 s
"""

from rollback_input_job import make_job
from scenario import run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler("--lease=1s", "--digest-interval=1s")
    cluster.start_worker("--disk-limit", "90MB")
    results = {"split": ["large"], "fetch": [], "join": ["x"]}
    tasks = make_job(cluster.directory, is_split_random=True)
    job = cluster.write_job([{**task, "results": results[task["name"]]} for task in tasks if task["name"] in results])
    cluster.run("submit", job)
    wait_until(lambda: cluster.get_json("events", 1, "--kind", "rerun"))
    results_directory = cluster.directory / "results"
    cluster.run("collect", 1, "--results", results_directory, exit_code=None)
    cluster.start_worker("--disk-limit", "1GB")
    resume = cluster.run("run", job, "--results", results_directory, "--resume", exit_code=None)
    return resume.returncode != 0 and resume.stderr


run_scenario(show_bug)
