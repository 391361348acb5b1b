"""The ssh-agent of a finished job runs for as long as an earlier attempt of another job does.

The worker runs as `nobody`, and may read neither the limits nor the working directory of a set-group-ID program. With
--control, the task starts a copy of ssh-agent without that bit.

Requires: ssh-agent setpriv
Duration: 35 s
"""

import shutil
from pathlib import Path

from scenario import IS_CONTROL, holds_within, make_task, run_scenario, start_unprivileged_worker, wait_until


def show_bug(cluster):
    program = shutil.which("ssh-agent")
    if IS_CONTROL:
        program = Path(shutil.copyfile(program, cluster.directory / "ssh-agent"))
        program.chmod(0o755)
    cluster.start_scheduler()
    start_unprivileged_worker(cluster)
    started, id_file = cluster.directory / "started", cluster.directory / "process-id"
    cluster.submit([make_task("long", f"touch {started}; sleep 600")])
    wait_until(started.exists, "the long task runs")
    command = f"eval $({program} -a {cluster.directory}/socket); echo $SSH_AGENT_PID > {id_file}; sleep 1; touch out/x"
    cluster.run("wait", cluster.submit([make_task("fetch", command, results=[], background="kill")]))
    process = Path("/proc", id_file.read_text().strip())
    if not holds_within(lambda: not process.exists(), 31):
        return f"31 s after its job has finished, {(process / 'comm').read_text().strip()} still runs"


run_scenario(show_bug)
