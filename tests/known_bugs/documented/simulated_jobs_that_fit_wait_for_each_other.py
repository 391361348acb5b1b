"""Two jobs that each fit one disk wait for space without end, because each keeps outputs with `rerun = "never"`.

The seed has no fault. With --control, the jobs have a store.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

OPTIONS = ["--seed=40802200", "--hold", "--minimal-disks"]

run_scenario(lambda _cluster: find_violation(OPTIONS, "waits for space without end"))
