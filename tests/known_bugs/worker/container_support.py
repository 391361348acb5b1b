"""Starts workers with and without Apptainer."""

import subprocess

from object_store import SERVER_DIRECTORY


def create_image_file(cluster, image_directory):
    """Returns DIRECTORY/tools.sqfs, which it creates or replaces."""
    (image_directory / "gates").mkdir()
    path = cluster.directory / "tools.sqfs"
    options = ["-noappend", "-quiet", "-no-progress", "-noD", "-processors", "1"]
    subprocess.run([SERVER_DIRECTORY / "bin/mksquashfs", image_directory, path, *options], check=True)
    return path


def start_container_worker(cluster, name, *arguments, has_apptainer=True, cpus=1, program_directory=None):
    """Its containers have DIRECTORY/gates at /gates, which their image must contain."""
    (cluster.directory / "gates").mkdir(exist_ok=True)
    search_path = f"{SERVER_DIRECTORY}/bin:" * has_apptainer + "/usr/bin:/bin"
    if program_directory:
        search_path = f"{program_directory}:{search_path}"
    variables = [
        f"PATH={search_path}",
        f"APPTAINER_CONFIGDIR={cluster.directory}/apptainer",
        f"APPTAINER_BIND={cluster.directory}/gates:/gates",
    ]
    cluster.launchers[name] = ["unshare", "--map-user=1000", "--map-group=1000", "env", *variables]
    return cluster.start_worker(*arguments, name=name, cpus=cpus)
