"""An attempt that exceeds its reservation is killed for space, although the disk has never been half full.

The worker counts 56,298 stored bytes of 97,584, and the simulator at most 48,583. The cause of that difference is
unknown. The task runs again without using a retry. With --control, the job has a store, which changes the history.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

OPTIONS = ["--seed=61002685", "--unreachable-worker"]

run_scenario(lambda _cluster: find_violation(OPTIONS, "is discarded on the healthy worker"))
