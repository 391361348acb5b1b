"""A job whose depth-first peak equals the disk limit waits for space without end, although no task has rerun.

Task t2 has `rerun = "never"` and runs before t28, which the depth-first order puts first and which needs the whole
disk. Both disks keep the 338 bytes of t2 for reruns, so t28 fits neither.
A change to a state machine gives the seed a new history, which can hide the bug.
With --control, the job has a store.

Requires: build/handoff_simulator
"""

import subprocess

from scenario import IS_CONTROL, REPOSITORY, run_scenario


def show_bug(_cluster: object) -> str | None:
    options = ["--seed=6473", "--optional-outputs", "--minimal-disks", *(["--store"] if IS_CONTROL else [])]
    result = subprocess.run(
        [REPOSITORY / "build/handoff_simulator", "faults", *options], capture_output=True, text=True
    )
    output = result.stdout + result.stderr
    if "waits for space without end" in output:
        return output
    assert result.returncode == 0 and "seed_count=1" in output, output
    return None


run_scenario(show_bug)
