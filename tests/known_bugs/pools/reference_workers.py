"""Runs jobs whose results have the value of REF, on workers with and without a GPU."""

from harness import TIMEOUT_SECONDS
from scenario import make_task, read_tree


def start_worker(cluster, reference, has_gpu):
    cluster.launchers[f"worker-{len(cluster.workers)}"] = ["env", f"REF={reference}"]
    return cluster.start_worker(*(["--resource", "gpu=1"] if has_gpu else []), cpus=1)


def resume_job(cluster, names, *options):
    """Returns the process and the results. A task needs a GPU if its name starts with `gpu`."""
    tasks = [
        make_task(name, "echo $REF > out/x", resources={"gpu": 1} if name.startswith("gpu") else {}) for name in names
    ]
    results = cluster.directory / "results"
    process = cluster.run("run", cluster.write_job(tasks), "--results", results, "--resume", *options, exit_code=None)
    return process, read_tree(results)


def run_with_old_reference(cluster, names):
    """Starts the scheduler, and leaves no worker."""
    cluster.start_scheduler()
    worker = start_worker(cluster, "old", has_gpu=True)
    assert resume_job(cluster, names)[0].returncode == 0
    worker.process.terminate()
    worker.process.wait(TIMEOUT_SECONDS)
