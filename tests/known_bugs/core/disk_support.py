"""A worker whose file system becomes read-only."""

import subprocess

from scenario import IS_CONTROL, mount_privately


def start_read_only_worker(cluster, *arguments):
    """Starts the worker `faulty` on ext4, and then emulates errors=remount-ro. With --control, kills it instead."""
    image, mount_point = cluster.directory / "disk.image", cluster.directory / "disk"
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", image, "100M"], check=True)
    mount_point.mkdir()
    mount_privately("--options", "loop,errors=remount-ro", image, mount_point)
    (mount_point / "worker").mkdir()
    (cluster.directory / "faulty").symlink_to(mount_point / "worker")
    worker = cluster.start_worker(*arguments, name="faulty", cpus=1)
    worker.wait_for_saved_identity()
    if IS_CONTROL:
        worker.kill()
    else:
        subprocess.run(["sync", "--file-system", mount_point], check=True)
        subprocess.run(["mount", "--options", "remount,abort", mount_point], check=True)
