"""The resume of a job with CPU and GPU tasks fails on idle pools if only the GPU workers have some variable.

Nothing has changed. The first worker to join must have every value of the kept results, including those of the other
pool. With --control, both workers have the variable.

Duration: 10 s
"""

from harness import TIMEOUT_SECONDS
from scenario import IS_CONTROL, make_task, run_scenario, wait_until


def show_bug(cluster):
    options = ["--results", cluster.directory / "results", "--resume"]

    def submit_job(sample_count):
        tasks = []
        for index in range(sample_count):
            tasks.append(make_task(f"cpu{index}", "touch out/x", cpus=2))
            tasks.append(make_task(f"gpu{index}", "touch out/x", resources={"gpu": 1}))
        return cluster.submit(tasks, *options)

    def start_worker(has_gpu):
        cluster.launchers[f"worker-{len(cluster.workers)}"] = ["env", *(["CUDA=1"] if has_gpu or IS_CONTROL else [])]
        return cluster.start_worker("--resource", "gpu=1", cpus=1) if has_gpu else cluster.start_worker(cpus=2)

    cluster.start_scheduler()
    workers = [start_worker(has_gpu=False), start_worker(has_gpu=True)]
    cluster.run("collect", submit_job(1), *options[:2])
    for worker in workers:
        worker.process.terminate()
        worker.process.wait(TIMEOUT_SECONDS)
    job_id = submit_job(2)
    start_worker(has_gpu=False)
    wait_until(lambda: (status := cluster.get_status(job_id))["attempt_count"] > 0 or status["errors"])
    start_worker(has_gpu=True)
    if cluster.run("collect", job_id, *options[:2], exit_code=None).returncode != 0:
        return f"the resume failed with {cluster.get_status(job_id)['errors']}"


run_scenario(show_bug)
