"""Of two jobs that each fit one disk, one fails for space while the other keeps its outputs with `rerun = "never"`.

The only fault of the seed is one connection reset. With --control, the jobs have a store.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

OPTIONS = ["--seed=10808293", "--hold", "--minimal-disks"]

run_scenario(lambda _cluster: find_violation(OPTIONS, "fails for space, but"))
