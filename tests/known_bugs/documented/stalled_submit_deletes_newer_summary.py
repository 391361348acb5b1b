"""A submit removes the outdated summary of a results URL without a fence.

If it stalls just before that, until a later job has finished, it deletes that job's summary.

Requires: strace
"""

import os
import re
import signal
from pathlib import Path

from scenario import IS_CONTROL, holds_within, make_task, run_scenario, wait_until


def run_submits(cluster):
    path = cluster.directory / "results/x"
    cluster.start_scheduler()
    cluster.start_worker()

    def make_arguments(text):
        job = cluster.write_job([make_task(".handoff-summary", f"echo {text} > out/x")])
        return ["run", job, "--results", f"file://{path.parent}", "--resume"]

    cluster.run(*make_arguments("first"))
    # With -D, strace is no parent of the submit, which continues once its tracer is gone.
    delay = ["strace", "-D", "-f", "-P", path, "-e", "inject=unlink,unlinkat:delay_enter=600s"]
    cluster.launchers["submit"] = [] if IS_CONTROL else delay
    submit = cluster.spawn("submit", *make_arguments("second"))
    if IS_CONTROL:
        submit.wait()
    else:
        wait_until(lambda: "unlink" in cluster.read_log("submit"))
    cluster.run(*make_arguments("third"))
    assert path.read_text() == "third\n"
    # The stalled submit would otherwise go on to write its own summary.
    cluster.kill_scheduler()
    if not IS_CONTROL:
        tracer_id = re.findall(r"TracerPid:\s*(\d+)", Path(f"/proc/{submit.pid}/status").read_text())[0]
        assert int(tracer_id) > 0
        os.kill(int(tracer_id), signal.SIGKILL)
    return holds_within(lambda: not path.exists(), 10) and "the summary of a finished job is deleted"


run_scenario(run_submits)
