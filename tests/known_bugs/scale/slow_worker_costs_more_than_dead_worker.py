"""One worker whose link becomes slow delays a job far more than one that dies.

The simulator runs the `full` workload on 32 workers, once with each fault. The scheduler takes the slow link for noise,
keeps giving that worker tasks, and never recomputes its only copies. With --control, the link keeps its rate.

Requires: build/handoff_simulator
Duration: 20 s
"""

import re
import subprocess
import sys

from scenario import IS_CONTROL, REPOSITORY, run_scenario

MAX_RATIO = 1.3


def run_command(*arguments):
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def simulate_makespan_seconds(job_file, fault_options):
    options = f"--preset one-core --workers 32 {fault_options}".split()
    output = run_command(REPOSITORY / "build/handoff_simulator", "performance", job_file, *options)
    return float(re.search(r"makespan_s=(\S+)", output)[1])


def show_bug(cluster):
    job_file = cluster.directory / "job.jsonl"
    options = ["full", "--workers=32", "--scale=0.5", "--size-scale=1", "--program=synthetic_task"]
    job_file.write_text(run_command(sys.executable, REPOSITORY / "bench/generate_workload.py", *options))
    dead_seconds = simulate_makespan_seconds(job_file, "--lose-workers 1 --lose-from-s 22")
    slow_seconds = simulate_makespan_seconds(job_file, "" if IS_CONTROL else "--slow-link 12.8 --slow-from-s 22")
    if slow_seconds > MAX_RATIO * dead_seconds:
        return f"the job takes {slow_seconds:.0f} s with a slow link, and {dead_seconds:.0f} s with a dead worker"


run_scenario(show_bug)
