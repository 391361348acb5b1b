"""Of two jobs that each fit one disk, one fails for space while the other keeps its outputs with `rerun = "never"`.

The seed has the hostile policy and no fault. With --control, the jobs have a store.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

OPTIONS = ["--seed=10544", "--policy=hostile", "--hold", "--minimal-disks"]

run_scenario(lambda _cluster: find_violation(OPTIONS, "fails for space, but"))
