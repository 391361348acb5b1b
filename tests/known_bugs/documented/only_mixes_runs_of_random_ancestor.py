"""Two jobs with --only leave results of different runs of a random ancestor, and `collect` gives no warning.

With --control, the ancestor is deterministic.
"""

from scenario import IS_CONTROL, make_task, read_tree, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    tasks = [make_task("split", f"echo {0 if IS_CONTROL else '$HANDOFF_JOB_ID'} > out/x", results=[], array="split")]
    tasks += [make_task(name, "cp in/split/x out/x", "split/x", array=name) for name in ("train", "test")]
    run_job(cluster, tasks, "--only", "train")
    directory = cluster.directory / "results"
    job_id = cluster.submit(tasks, "--results", directory, "--resume", "--only", "test")
    collect = cluster.run("collect", job_id, "--results", directory, exit_code=None)
    results = read_tree(directory)
    if collect.returncode == 0 and len(set(results.values())) > 1 and "train" not in collect.stderr:
        return f"collect exited with 0, and the results are {results}"


run_scenario(show_bug)
