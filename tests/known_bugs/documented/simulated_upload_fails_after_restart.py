"""After a scheduler restart, an upload fails its job although the client reaches the worker.

A hanging attempt without an estimate has reserved the whole small disk, and the restart forgets that reservation.
With --control, no attempt hangs.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

OPTIONS = ["--seed=61710682", "--speculate", "--store"]
CONTROL_OPTIONS = ["--seed=61710682", "--store"]

run_scenario(lambda _cluster: find_violation(OPTIONS, "cannot upload", CONTROL_OPTIONS))
