"""`scancel` of a suspended Slurm allocation loses its outputs although the job has a store, and leaves its directory.

With --control, the allocation is resumed first, and its drain moves the output to the store.

Requires: slurmctld slurmd sbatch
Duration: 35 s
"""

from pool_support import SBATCH_SCRIPT, open_slurm
from scenario import IS_CONTROL, count_lines, list_worker_states, make_task, read_tree, run_scenario, wait_until


def show_bug(cluster):
    directory = cluster.directory
    counter, scratch, results = directory / "counter", directory / "scratch", directory / "results"

    def wait_for_worker_state(state):
        wait_until(lambda: list_worker_states(cluster) == [state], f"the worker is {state}")

    cluster.start_scheduler()
    with open_slurm(cluster) as run_slurm_command:
        run_slurm_command("sbatch", "--mem=500M", "--time=10:00", SBATCH_SCRIPT, "--listen", "127.0.0.1:0")
        wait_for_worker_state("active")
        job_id = cluster.submit(
            [
                {"name": "campaign", "store": f"file://{directory}/store"},
                make_task("align", f"echo run >> {counter}; echo data > out/x"),
            ]
        )
        cluster.wait_for_task(job_id, "align", "finished")
        run_slurm_command("scontrol", "suspend", "1")
        wait_for_worker_state("disconnected")
        if IS_CONTROL:
            run_slurm_command("scontrol", "resume", "1")
            wait_for_worker_state("active")
        run_slurm_command("scancel", "1")
        wait_until(lambda: not run_slurm_command("squeue", "--noheader"), "the allocation has ended")
    left_names = [path.name for path in scratch.glob("**/jobs/*/*")]
    cluster.start_worker(name="replacement")
    cluster.run("collect", job_id, "--results", results)
    assert read_tree(results) == {"align/x": "data\n"}
    if count_lines(counter) != 1:
        return f"align ran {count_lines(counter)} times; the allocation left {left_names}"


run_scenario(show_bug)
