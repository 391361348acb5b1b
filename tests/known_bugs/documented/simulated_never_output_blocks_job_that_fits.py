"""A job whose depth-first peak equals the disk limit waits for space without end, although no task has rerun.

Task t2 has `rerun = "never"` and runs before t28, which the depth-first order puts first and which needs the whole
disk. Both disks keep the 338 bytes of t2 for reruns, so t28 fits neither.
With --control, the job has a store.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

OPTIONS = ["--seed=6473", "--optional-outputs", "--minimal-disks"]

run_scenario(lambda _cluster: find_violation(OPTIONS, "waits for space without end"))
