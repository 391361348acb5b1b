"""A task runs in an image that lacks a file, if a purge deletes it before the worker has listed the unpacked image.

Unpacked files keep the image's old times, so a purge by age deletes them at once. A wrapper of `apptainer` performs
the purge at the end of the build. With --control, it deletes nothing.

Requires: apptainer
Duration: 5 s
"""

from container_images import create_image_directory
from container_support import create_image_file, start_container_worker
from object_store import SERVER_DIRECTORY
from scenario import IS_CONTROL, make_task, read_tree, run_scenario

WRAPPER = """#!/bin/sh
case " $* " in
*" build "*) {apptainer} "$@" && if [ ! -e {marker} ]; then touch {marker}; rm image/label; fi ;;
*) exec {apptainer} "$@" ;;
esac
"""


def show_bug(cluster):
    marker, wrapper = cluster.directory / "purged", cluster.directory / "programs/apptainer"
    wrapper.parent.mkdir()
    wrapper.write_text(WRAPPER.format(apptainer=SERVER_DIRECTORY.absolute() / "bin/apptainer", marker=marker))
    wrapper.chmod(0o755)
    if IS_CONTROL:
        marker.touch()
    cluster.start_scheduler()
    start_container_worker(cluster, "worker", program_directory=wrapper.parent)
    image = create_image_file(cluster, create_image_directory(cluster.directory / "image", "configured"))
    job = cluster.write_job([{"container": str(image)}, make_task("t", "cat /label > out/x || true")])
    results = cluster.directory / "results"
    cluster.run("run", job, "--results", results)
    if read_tree(results) != {"t/x": "configured\n"}:
        return f"the job has succeeded with {read_tree(results)}"


run_scenario(show_bug)
