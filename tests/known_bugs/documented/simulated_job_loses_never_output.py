"""In one seed of the simulator, a task fails for a missing `rerun = "never"` output that the faults do not explain.

A change to a state machine gives the seed a new history, which can hide the bug.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

run_scenario(lambda _cluster: find_violation(3000326175, "--hold", "--minimal-disks"))
