"""A job with a results URL and a store waits for space without end, after it has lost some results of one task.

The remaining result is exported only with the others, and is not spilled because it awaits that export. The rerun of
an ancestor needs its space on the only disk. With --control, a collector delivers the results.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

OPTIONS = ["--seed=62018443", "--exports"]
CONTROL_OPTIONS = ["--seed=62018443", "--store"]

run_scenario(lambda _cluster: find_violation(OPTIONS, "does not end", CONTROL_OPTIONS))
