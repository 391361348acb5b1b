"""A list such as ["bash", SCRIPT] fails under a wrapper script that joins its arguments into shell text.

With --control, the list starts with the script.
"""

from scenario import IS_CONTROL, make_task, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    script = cluster.directory / "call.sh"
    script.write_text("#!/bin/bash\necho done > out/x\n")
    script.chmod(0o755)
    command = [str(script)] if IS_CONTROL else ["bash", str(script)]
    wrapper = cluster.directory / "wrapper.sh"
    wrapper.write_text('eval "$*"\n')
    job = cluster.write_job([make_task("call", command, wrapper=["bash", str(wrapper)])])
    result = cluster.run("run", job, "--results", cluster.directory / "results", exit_code=None)
    return result.returncode != 0 and result.stderr[:400]


run_scenario(show_bug)
