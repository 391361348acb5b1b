"""A job with a results URL stays `collecting` without end, although all its results are delivered.

It has had rollbacks and failed tasks. The cause is unknown. With --control, a collector delivers the results.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

OPTIONS = ["--seed=62123077", "--optional-outputs", "--exports", "--hold"]
CONTROL_OPTIONS = ["--seed=62123077", "--optional-outputs", "--store", "--hold"]

run_scenario(lambda _cluster: find_violation(OPTIONS, "does not end", CONTROL_OPTIONS))
