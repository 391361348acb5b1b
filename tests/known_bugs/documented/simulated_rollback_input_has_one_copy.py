"""In one seed of the simulator, a rollback needs a `never` output whose second copy was evicted.

A change to a state machine gives the seed a new history, which can hide the bug.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

run_scenario(lambda _cluster: find_violation(1900314484, "--hold", "--minimal-disks"))
