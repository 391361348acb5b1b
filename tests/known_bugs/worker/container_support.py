"""Starts workers with and without Apptainer."""

from object_store import SERVER_DIRECTORY


def start_container_worker(cluster, name, *arguments, has_apptainer=True, cpus=1):
    """Its containers have DIRECTORY/gates at /gates, which their image must contain."""
    (cluster.directory / "gates").mkdir(exist_ok=True)
    search_path = f"{SERVER_DIRECTORY}/bin:" * has_apptainer + "/usr/bin:/bin"
    variables = [
        f"PATH={search_path}",
        f"APPTAINER_CONFIGDIR={cluster.directory}/apptainer",
        f"APPTAINER_BIND={cluster.directory}/gates:/gates",
    ]
    cluster.launchers[name] = ["unshare", "--map-user=1000", "--map-group=1000", "env", *variables]
    return cluster.start_worker(*arguments, name=name, cpus=cpus)
