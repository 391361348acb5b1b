"""The Slurm script deletes the last copies of undelivered results when its workers reach their idle timeout.

No fault and no scancel: a job's tasks have finished, and its results wait for `collect`. Both workers become idle at
the same time and drain, so neither can take the other's files. Each exits with 1 and "the remaining replicas stay in
the worker directory", and the script then removes that directory. With rerun = "never", the results are lost.

The script is $HANDOFF_SBATCH, or else packaging/slurm/handoff-worker.sbatch below the current directory.
squeue and scontrol are stubs that report no time limit and KillWait = 10.

--control: the idle timeout (default 10m, here 4s) is 10m, so it does not expire before `collect`.
"""

import os
import signal
from pathlib import Path

from harness import BINARY, IS_CONTROL, Cluster, list_files, report_verdict, run_script, wait_until

SBATCH = Path(os.environ.get("HANDOFF_SBATCH", "packaging/slurm/handoff-worker.sbatch")).absolute()
JOB = """
[axes]
part = 2

[tasks.download]
for = ["part"]
outputs = ["value"]
results = ["value"]
rerun = "never"
command = "sleep 1; echo $part > out/value"
"""


def main():
    if not SBATCH.exists():
        raise RuntimeError(f"{SBATCH} does not exist; set HANDOFF_SBATCH")
    with Cluster() as cluster:
        cluster.write_file("bin/squeue", "#!/bin/sh\necho UNLIMITED\n").chmod(0o755)
        cluster.write_file("bin/scontrol", "#!/bin/sh\necho 'KillWait = 10 sec'\n").chmod(0o755)
        (cluster.root / "bin/handoff").symlink_to(BINARY)
        (cluster.root / "scratch").mkdir()
        cluster.environment.update(
            PATH=f"{cluster.root}/bin:{os.environ['PATH']}",
            SLURMD_NODENAME="node",
            SLURM_CPUS_ON_NODE="1",
            HANDOFF_SCRATCH=str(cluster.root / "scratch"),
            HANDOFF_IDLE_TIMEOUT="10m" if IS_CONTROL else "4s",
        )
        cluster.start_scheduler("state", "--missing-input-timeout", "2s")
        allocations = []
        try:
            for index in range(2):
                cluster.environment["SLURM_JOB_ID"] = str(index)
                allocations.append(
                    cluster.start_process(
                        f"slurm-{index}",
                        SBATCH,
                        "--disk-limit",
                        "1GiB",
                        "--listen",
                        "127.0.0.1:0",
                        binary="bash",
                        start_new_session=True,
                    )
                )
                wait_until(
                    lambda index=index: cluster.get_worker_states(f"node-{index}") == ["active"], 30, "a worker's start"
                )
            job_id = cluster.submit_job(JOB)
            wait_until(lambda: cluster.get_status(job_id)["state"] == "collecting", 30, "the job's tasks")
            print("uncollected results:", cluster.get_status(job_id)["uncollected_result_count"])
            wait_until(lambda: all(process.poll() is not None for process in allocations), 20)
            print("exit codes of the allocations:", [process.poll() for process in allocations])
            for index in range(2):
                print(cluster.read_log(f"slurm-{index}").splitlines()[-1])
            print("files in the scratch directory:", len(list_files(cluster.root / "scratch")))
            cluster.start_worker("later")
            result = cluster.run_command("collect", job_id, "--results", "results")
            print(result.stderr, end="")
        finally:
            for process in allocations:
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGKILL)
    return report_verdict(result.returncode != 0, f"collect exited with {result.returncode}")


run_script(main)
