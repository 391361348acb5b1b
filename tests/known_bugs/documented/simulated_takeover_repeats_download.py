"""In one seed of the simulator, a worker downloads an output again whose copy it finished during a takeover.

A change to a state machine gives the seed a new history, which can hide the bug.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

run_scenario(lambda _cluster: find_violation(1900310145, "--hold", "--minimal-disks"))
