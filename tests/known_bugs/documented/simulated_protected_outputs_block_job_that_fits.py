"""A job whose depth-first peak equals the disk limit waits beside the `never` outputs that it keeps for reruns.

A change to a state machine gives the seed a new history, which can hide the bug.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

run_scenario(lambda _cluster: find_violation(2065, "--imports", "--minimal-disks"))
