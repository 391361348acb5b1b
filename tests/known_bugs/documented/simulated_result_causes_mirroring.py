"""In one seed of the simulator, an uncollected result makes a job mirror, although each of its waiting tasks fits.

A change to a state machine gives the seed a new history, which can hide the bug. With --control, the disks are larger.

Requires: build/handoff_simulator
"""

import subprocess

from scenario import IS_CONTROL, REPOSITORY, run_scenario


def show_bug(_cluster):
    command = [REPOSITORY / "build" / "handoff_simulator", "faults", "--seed", "1900220629"]
    result = subprocess.run(command + ([] if IS_CONTROL else ["--minimal-disks"]), capture_output=True, text=True)
    output = result.stdout + result.stderr
    assert "seed_count=1" in output, output
    return result.returncode != 0 and output


run_scenario(show_bug)
