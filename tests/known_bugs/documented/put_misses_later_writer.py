"""`handoff put` saves a file before a background program has appended to it, unless its arguments name the file.

With --control, they do.
"""

import sys

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    program = cluster.directory / "append.py"
    program.write_text("import time\nopen('started', 'w')\ntime.sleep(3)\nopen('table', 'a').write('second\\n')\n")
    command = f"echo first > table; {sys.executable} {program} {'table' if IS_CONTROL else ''} & "
    command += "until [ -e started ]; do sleep 0.02; done; handoff put x table"
    results = run_job(cluster, [make_task("write", command)], exit_code=None)
    if cluster.get_status(1)["state"] == "finished" and results != {"write/x": "first\nsecond\n"}:
        return f"the job finished with {results}"


run_scenario(show_bug)
