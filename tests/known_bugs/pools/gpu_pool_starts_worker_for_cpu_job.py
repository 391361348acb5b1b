"""Of two pools, the one with GPUs starts and keeps a worker throughout a job that has no GPU task.

A job with stored bytes needs one holder. A pool counts another pool's workers as holders only if that pool's name, a
hash of its arguments, sorts before its own. With --control, the name of the pool without GPUs sorts first.

Duration: 30 s
"""

import re
import time

from pool_support import make_pool_command, start_pool
from scenario import IS_CONTROL, run_scenario, wait_until

STEP_COUNT = 12


def get_pool_name(cluster, command):
    """Runs the pool with --max-workers 0, which starts nothing."""
    options = ["--directory", cluster.directory / "pools", "--max-workers", 0]
    return re.search(r"pool (command-\w+) keeps", cluster.run("pool", "command", *options, "--", *command).stderr)[1]


def count_gpu_allocations(cluster):
    log = cluster.read_log("gpu-pool")
    return log.count("requested allocation") - log.count("has ended")


def show_bug(cluster):
    cluster.start_scheduler()
    # The last argument is only $0 of the shell. It changes the pool's name, as any other argument would.
    for index in range(100):
        cpu_command = [*make_pool_command(cluster, "--cpus", 2), str(index)]
        gpu_command = [*make_pool_command(cluster, "--cpus", 2, "--resource", "gpu=1"), str(index)]
        if (get_pool_name(cluster, cpu_command) < get_pool_name(cluster, gpu_command)) == IS_CONTROL:
            break
    start_pool(cluster, "cpu-pool", 2, cpu_command)
    start_pool(cluster, "gpu-pool", 2, gpu_command)
    # Both pools learn the size of their workers from a first job, and then become empty.
    first_job = [{"name": "cpu", "command": "sleep 2"}, {"name": "gpu", "command": "sleep 2", "resources": {"gpu": 1}}]
    cluster.run("run", cluster.write_job(first_job))
    wait_until(lambda: count_gpu_allocations(cluster) == 0)

    chain = [{"name": "step0", "command": "sleep 1; echo 0 > out/o", "outputs": ["o"]}]
    for index in range(1, STEP_COUNT):
        command = f"sleep 1; cp in/step{index - 1}/o out/o"
        chain.append({"name": f"step{index}", "command": command, "inputs": [f"step{index - 1}/o"], "outputs": ["o"]})
    job_id = cluster.submit(chain)
    samples = []
    while cluster.get_status(job_id)["state"] == "running":
        samples.append(count_gpu_allocations(cluster) > 0)
        time.sleep(0.2)
    assert cluster.get_status(job_id)["state"] == "finished"
    share = sum(samples) / len(samples)
    message = f"the GPU pool had an allocation for {share:.0%} of a job of {STEP_COUNT} serial tasks without GPUs"
    if share > 0.5:
        return message


run_scenario(show_bug)
