"""In one seed of the simulator, a resumed job that fits fails for space, because a rollback adds a task to it.

A change to a state machine gives the seed a new history, which can hide the bug.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

run_scenario(lambda _cluster: find_violation(1950021432, "--hold"))
