"""In one seed of the simulator, a stopped worker keeps its replicas, although a peer in its handshake has them too.

A change to a state machine gives the seed a new history, which can hide the bug. With --control, no job is held.

Requires: build/handoff_simulator
"""

import subprocess

from scenario import IS_CONTROL, REPOSITORY, run_scenario


def show_bug(_cluster):
    command = [REPOSITORY / "build" / "handoff_simulator", "faults", "--seed", "1862001662"]
    result = subprocess.run(command + ([] if IS_CONTROL else ["--hold"]), capture_output=True, text=True)
    output = result.stdout + result.stderr
    assert "seed_count=1" in output, output
    return result.returncode != 0 and output


run_scenario(show_bug)
