"""A program that follows symbolic links never finishes the directory that `reproduce` makes for a container task.

Its `container-paths` has 11 levels of 15 links to a sibling directory, which gives 16^11 paths without a cycle. The
script counts what `find -L` lists; `cp -rL`, `scp -r` and `zip -r` follow links too. With --control, the task has no
container.

Requires: apptainer
Duration: 5 s
"""

import itertools
import subprocess

from container_images import create_image_directory
from container_support import start_container_worker
from scenario import IS_CONTROL, make_task, run_scenario

MAX_PATH_COUNT = 50_000


def show_bug(cluster):
    cluster.start_scheduler()
    image = create_image_directory(cluster.directory / "image", "first")
    (image / "gates").mkdir()
    start_container_worker(cluster, "worker")
    task = make_task("t", "exit 3", **({} if IS_CONTROL else {"container": str(image)}))
    directory = cluster.directory / "reproduced"
    cluster.run("reproduce", cluster.write_job([task]), "t", "--directory", directory)
    with subprocess.Popen(["find", "-L", directory], stdout=subprocess.PIPE) as process:
        path_count = sum(1 for _ in itertools.islice(process.stdout, MAX_PATH_COUNT))
        process.kill()
    if path_count == MAX_PATH_COUNT:
        return f"find -L lists at least {path_count} paths in the directory of a task without inputs"


run_scenario(show_bug)
