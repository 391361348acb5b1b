"""Runs one seed of the simulator. A change to a state machine gives it a new history, which can hide its bug."""

import subprocess

from scenario import IS_CONTROL, REPOSITORY


def find_violation(options: list[str], violation: str, control_options: list[str] | None = None) -> str | None:
    """Returns the output if it has the text `violation`. --control runs `control_options`, or else adds a store."""
    if IS_CONTROL:
        options = control_options or [*options, "--store"]
    command = [REPOSITORY / "build/handoff_simulator", "faults", *options]
    result = subprocess.run(command, capture_output=True, text=True)
    output = result.stdout + result.stderr
    if violation in output:
        return output
    assert result.returncode == 0 and "seed_count=1" in output, output
    return None
