"""In one seed of the simulator, a stopped job reports the reader of a lost result as failed instead of cancelled.

A change to a state machine gives the seed a new history, which can hide the bug.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

run_scenario(lambda _cluster: find_violation(1900321731, "--hold", "--minimal-disks"))
