"""In one seed of the simulator, a job whose remaining peak equals the disk limit waits for space without end.

A change to a state machine gives the seed a new history, which can hide the bug.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

run_scenario(lambda _cluster: find_violation(3000305330, "--hold", "--minimal-disks"))
