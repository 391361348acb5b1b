"""SIGTERM to the batch shell alone kills the Slurm worker without a drain, so outputs are lost beside an idle peer.

`scancel --batch --signal=TERM` and `sbatch --signal=B:TERM@SECONDS` signal only the script. It does not pass the signal
on, waits for two thirds of KillWait and sends SIGKILL. With --control, a plain `scancel` signals every process.

Requires: slurmctld slurmd sbatch
Duration: 35 s
"""

from pool_support import SBATCH_SCRIPT, open_slurm
from scenario import IS_CONTROL, run_scenario, wait_until

JOB = [
    {"name": "writer", "command": "head -c 50M /dev/urandom > out/o", "outputs": ["o"]},
    {"name": "reader", "command": "test -s in/writer/o", "inputs": ["writer/o"], "resources": {"late": 1}},
]


def show_bug(cluster):
    cluster.start_scheduler("--replication=none")  # An idle cluster might make an early second copy.
    with open_slurm(cluster) as run_slurm_command:
        run_slurm_command("sbatch", "--mem=500M", "--time=60", SBATCH_SCRIPT, "--listen", "127.0.0.1:0")
        job_id = cluster.submit(JOB)
        cluster.wait_for_task(job_id, "writer", "finished")
        cluster.start_worker(name="peer")
        run_slurm_command("scancel", *([] if IS_CONTROL else ["--batch", "--signal=TERM"]), 1)
        wait_until(lambda: not run_slurm_command("squeue", "--noheader"))
        cluster.start_worker("--resource", "late=1", name="late")
        cluster.run("wait", job_id)
        state = next(row["state"] for row in cluster.get_json("workers") if row["name"] == "node-1")
        rerun_count = cluster.get_status(job_id)["rerun_count"]
        message = f"the Slurm worker is {state}, and rerun_count={rerun_count}"
        if state != "drained" or rerun_count > 0:
            return message


run_scenario(show_bug)
