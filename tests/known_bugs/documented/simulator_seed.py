"""Runs one seed of the simulator's fault mode. With --control, it runs without the options that provoke the bug."""

import subprocess

from scenario import IS_CONTROL, REPOSITORY


def find_violation(seed, *options):
    command = [REPOSITORY / "build" / "handoff_simulator", "faults", "--seed", str(seed)]
    result = subprocess.run(command + ([] if IS_CONTROL else list(options)), capture_output=True, text=True)
    output = result.stdout + result.stderr
    assert "seed_count=1" in output, output
    return result.returncode != 0 and output
