"""In one seed of the simulator, an uncollected result makes a job mirror, although each of its waiting tasks fits.

A change to a state machine gives the seed a new history, which can hide the bug.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

run_scenario(lambda _cluster: find_violation(1900220629, "--minimal-disks"))
