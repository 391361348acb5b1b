"""Container tasks fail without ever being offered to the worker that can run them.

Two of three workers lack Apptainer, and run the short tasks of a step without a container. While the third is busy, a
container task alternates between those two, until it has had as many attempts as there are workers. With --control,
the job lacks the step without a container.

Requires: apptainer
Duration: 10 s
"""

from container_images import create_image_directory
from container_support import start_container_worker
from scenario import IS_CONTROL, run_scenario, wait_for_job_end

JOB = """axes.sample = 12
[tasks.call]
for = ['sample']
container = 'image'
command = 'sleep 0.5'
"""
HOST_STEP = "[tasks.check]\nfor = ['chunk']\ncommand = 'true'\n"


def show_bug(cluster):
    (create_image_directory(cluster.directory / "image", "image") / "gates").mkdir()
    cluster.start_scheduler()
    for index in range(3):
        start_container_worker(cluster, f"worker-{index}", has_apptainer=index == 0, cpus=2)
    job_id = cluster.submit(JOB if IS_CONTROL else f"axes.chunk = 200\n{JOB}{HOST_STEP}")
    if (status := wait_for_job_end(cluster, job_id, 120))["state"] != "finished":
        return (
            f"{status['task_counts']['failed']} tasks failed, although worker-0 has Apptainer: {status['errors'][:1]}"
        )


run_scenario(show_bug)
