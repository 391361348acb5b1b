"""An unprivileged worker lets four undumpable processes use 400 MB together, although `memory` is 250 MB.

With --control, the processes stay dumpable.

Requires: setpriv
"""

import sys

from scenario import IS_CONTROL, make_task, run_job, run_scenario

PROGRAM = """import ctypes, sys, time
PR_SET_DUMPABLE = 4
ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, sys.argv[1] == "True")
data = b"a" * 100_000_000
time.sleep(8)
"""


def show_bug(cluster):
    cluster.start_scheduler()
    # Without this capability, root may not inspect an undumpable process either.
    cluster.launchers["worker"] = ["setpriv", "--bounding-set=-sys_ptrace,-sys_admin,-perfmon"]
    cluster.start_worker(name="worker")
    (cluster.directory / "allocate.py").write_text(PROGRAM)
    program = f"{sys.executable} {cluster.directory}/allocate.py {IS_CONTROL}"
    task = make_task("allocate", f"for index in 1 2 3 4; do {program} & done; wait; touch out/x", memory="250MB")
    run_job(cluster, [task], exit_code=None)
    if cluster.get_status(1)["state"] == "finished":
        return "the task finished above its memory limit"


run_scenario(show_bug)
