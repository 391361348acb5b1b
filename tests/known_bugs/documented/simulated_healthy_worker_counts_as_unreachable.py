"""A healthy worker is excluded as unreachable, and its attempt is repeated.

Only the hostile policy has shown that. With --control, the policy is the default one.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

OPTIONS = ["--seed=62316323", "--speculate", "--policy=hostile", "--hold"]
CONTROL_OPTIONS = ["--seed=62316323", "--speculate", "--hold"]

run_scenario(lambda _cluster: find_violation(OPTIONS, "is discarded on the healthy worker", CONTROL_OPTIONS))
