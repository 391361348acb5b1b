"""In one seed of the simulator, a job of 15 KiB mirrors although each disk has space for the task that waits.

A change to a state machine gives the seed a new history, which can hide the bug. With --control, the policy is the
default one.

Requires: build/handoff_simulator
"""

import subprocess

from scenario import IS_CONTROL, REPOSITORY, run_scenario


def show_bug(_cluster):
    command = [REPOSITORY / "build" / "handoff_simulator", "faults", "--seed", "930002075"]
    result = subprocess.run(command + ([] if IS_CONTROL else ["--policy", "hostile"]), capture_output=True, text=True)
    output = result.stdout + result.stderr
    assert "seed_count=1" in output, output
    return result.returncode != 0 and output


run_scenario(show_bug)
