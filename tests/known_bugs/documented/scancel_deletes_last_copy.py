"""After `scancel`, the Slurm script deletes the only copy of an undelivered result that no other worker could take.

With --control, another worker takes it.
"""

import os
import signal
import subprocess

from scenario import IS_CONTROL, make_task, run_scenario, wait_until
from slurm_mocks import SLURM_SCRIPT, create_slurm_environment


def show_bug(cluster):
    environment = create_slurm_environment(cluster)
    cluster.start_scheduler()
    allocation = subprocess.Popen(["bash", SLURM_SCRIPT], env=environment, start_new_session=True)
    cluster.submit([make_task("measure", "printf %012345d 1 > out/x", rerun="never")])
    wait_until(lambda: cluster.get_status(1)["state"] == "collecting")
    if IS_CONTROL:
        cluster.start_worker()
    os.killpg(allocation.pid, signal.SIGTERM)
    allocation.wait(60)
    if not any(cluster.directory.glob("**/jobs/1/*.12345.*")):
        return "no copy of the result is left on any disk"


run_scenario(show_bug)
