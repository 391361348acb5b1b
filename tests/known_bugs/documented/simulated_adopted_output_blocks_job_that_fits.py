"""A job whose peak is within 1% of both disks waits for space without end, because its takeover adopted an output.

Task t17 has `rerun = "never"`, and both its copies need all but 0.2 MB of a disk. The adopted output of t20 has 1 MB,
and the depth-first order would write it later. With --control, the jobs have a store.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

OPTIONS = ["--seed=30803131", "--hold", "--minimal-disks"]

run_scenario(lambda _cluster: find_violation(OPTIONS, "waits for space without end"))
