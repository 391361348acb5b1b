"""With `submit` and a new cluster for each resume, a task that cannot reproduce its bytes fails every resume.

Each error says that the next resume recomputes the results. Only the scheduler knows of the mismatch, and no worker
writes it to the results URL.

With --control, one cluster runs all resumes.

Duration: 5 s
"""

import contextlib

from harness import Cluster
from scenario import IS_CONTROL, exit_stack, make_task, read_tree, run_scenario


def make_job(consumer_names):
    split = make_task("split", "od -N8 -An -tx8 /dev/urandom > out/x", results=[])
    return [split, *(make_task(name, "cp in/split/x out/x", "split/x") for name in consumer_names)]


def show_bug(cluster):
    del cluster.environment["HISTORY_DIRECTORY"]  # All clusters must have the same environment.
    directory = cluster.directory / "results"
    url = f"file://{directory}"
    cluster.start_scheduler()
    cluster.start_worker()
    cluster.run("wait", cluster.submit(make_job("a"), "--results", url))
    for index in range(5):
        if not IS_CONTROL:
            cluster = exit_stack.enter_context(contextlib.closing(Cluster(directory.with_name(f"cluster-{index}"))))
            cluster.start_scheduler()
            cluster.start_worker()
        job_id = cluster.submit(make_job("ab"), "--results", url, "--resume")
        if cluster.run("wait", job_id, exit_code=None).returncode == 0:
            tree = read_tree(directory)
            assert tree["a/x"] == tree["b/x"]
            return index > 1 and f"only resume {index + 1} has finished"
    return f"five resumes have failed, the last with {cluster.get_status(job_id)['errors'][:1]}"


run_scenario(show_bug)
