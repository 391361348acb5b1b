"""In one seed of the simulator, the checker expects a second copy on a worker that the scheduler has not yet accepted.

A change to a state machine gives the seed a new history, which can hide the bug.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

run_scenario(lambda _cluster: find_violation(2032040492, "--hold", "--minimal-disks"))
