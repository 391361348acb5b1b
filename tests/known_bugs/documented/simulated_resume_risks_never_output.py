"""In one seed of the simulator, a resumed job evicts the intact copy of a `never` output and keeps a corrupt one.

A change to a state machine gives the seed a new history, which can hide the bug.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

run_scenario(lambda _cluster: find_violation(1900302230, "--hold", "--minimal-disks"))
