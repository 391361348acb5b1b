"""Under a wrapper that holds a pipe, `time` in the wrapper omits the usage of a command that leaves a process.

With --control, the command leaves none.
"""

import sys

from pipe_wrapper import PIPE_WRAPPER
from scenario import IS_CONTROL, make_task, run_job, run_scenario

MEASURING_PROGRAM = (
    "import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True); "
    "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss, file=open('out/x', 'w'))"
)


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    command = f"{sys.executable} -c 'bytearray([1]) * 400_000_000'" + ("" if IS_CONTROL else "; sleep 1 &")
    wrapper = [sys.executable, "-c", MEASURING_PROGRAM, *PIPE_WRAPPER]
    peak_kib = int(run_job(cluster, [make_task("t", command, wrapper=wrapper)])["t/x"])
    if peak_kib < 390_000:
        return f"the result has peak_kib={peak_kib} for a command that used 400 MB"


run_scenario(show_bug)
