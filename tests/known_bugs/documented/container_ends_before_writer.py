"""A container whose `command` is a list without a shell ends before its writer, and the truncated result is delivered.

With --control, `command` is a string.

Requires: bwrap
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    wrapper = ["bwrap", "--die-with-parent", "--dev-bind", "/", "/", "--unshare-pid", "--proc", "/proc"]
    command = "echo first > out/x; (sleep 2; echo second) >> out/x &"
    script = cluster.directory / "write.sh"
    script.write_text(f"#!/bin/sh\n{command}")
    script.chmod(0o755)
    task = make_task("write", command if IS_CONTROL else [str(script)], wrapper=wrapper)
    results = run_job(cluster, [task], exit_code=None)
    if cluster.get_status(1)["state"] == "finished" and results != {"write/x": "first\nsecond\n"}:
        return f"the job finished with {results}"


run_scenario(show_bug)
