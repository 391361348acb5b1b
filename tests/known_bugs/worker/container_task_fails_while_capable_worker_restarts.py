"""A running container task fails for good when the only worker with Apptainer is restarted by SIGTERM.

The interrupted task moves to a worker without Apptainer, which uses up its "as many attempts as there are workers"
while the capable worker drains or is absent. With --control, the other worker has Apptainer too.

Requires: apptainer
Duration: 10 s
"""

import time
from pathlib import Path

from container_images import create_image_directory
from container_support import start_container_worker
from scenario import IS_CONTROL, make_wait_command, run_scenario, wait_until

RESTART_DELAY_SECONDS = 3


def show_bug(cluster):
    image = create_image_directory(cluster.directory / "image", "label")
    (image / "gates").mkdir()
    cluster.start_scheduler()
    worker = start_container_worker(cluster, "capable", "--drain-timeout=2s")
    command = f"touch /gates/started; {make_wait_command(Path('/gates/open'))}"
    job_id = cluster.submit(f'[tasks.align]\ncontainer = "{image}"\ncommand = "{command}"\n')
    wait_until((cluster.directory / "gates/started").exists, "the task has started")
    start_container_worker(cluster, "other", has_apptainer=IS_CONTROL)
    worker.process.terminate()
    worker.process.wait(90)
    time.sleep(RESTART_DELAY_SECONDS)
    (cluster.directory / "gates/open").touch()
    start_container_worker(cluster, "capable", "--drain-timeout=2s")
    exit_code = cluster.run("wait", job_id, exit_code=None).returncode
    status = cluster.get_status(job_id)
    if exit_code:
        return f"the job has state={status['state']} and errors={status['errors']}"


run_scenario(show_bug)
