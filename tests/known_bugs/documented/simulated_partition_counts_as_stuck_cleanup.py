"""A worker that is cut off during its handshake counts as unable to clean up when it returns, so its outputs rerun.

With --control, the jobs have no imports, which changes the history.

Requires: build/handoff_simulator
"""

from scenario import run_scenario
from simulator_seed import find_violation

OPTIONS = ["--seed=81301402", "--imports", "--hold", "--store"]
CONTROL_OPTIONS = ["--seed=81301402", "--hold", "--store"]

run_scenario(lambda _cluster: find_violation(OPTIONS, "reruns although no needed output is lost", CONTROL_OPTIONS))
