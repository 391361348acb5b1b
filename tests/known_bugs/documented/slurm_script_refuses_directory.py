"""The Slurm script ends its allocation if --directory is among its worker options.

With --control, the option is --name.
"""

import subprocess

from scenario import IS_CONTROL, run_scenario
from slurm_mocks import SLURM_SCRIPT, create_slurm_environment


def show_bug(cluster):
    environment = create_slurm_environment(cluster) | {"HANDOFF_IDLE_TIMEOUT": "1s"}
    cluster.start_scheduler()
    option = ["--name", "worker"] if IS_CONTROL else ["--directory", cluster.directory / "worker"]
    process = subprocess.run(["bash", SLURM_SCRIPT, *option], env=environment, capture_output=True, text=True)
    if process.returncode != 0:
        assert "--directory" in process.stderr, process.stderr
        return f"the script exited with {process.returncode}: {process.stderr}"


run_scenario(show_bug)
