"""After two recoveries under 0.4.0, an abandoned journal with a higher generation wins a restart of all members.

With --control, this release has made the recoveries.
"""

import shutil
import tarfile
import time

from scenario import Group, run_scenario, wait_until
from stored_results import install_results

ARCHIVE_NAME = "state.tar.xz"


def run_generation(group, job_name):
    group.start_members()
    group.wait_for_all_members()
    group.cluster.submit(f'name = "{job_name}"\n[tasks.t]\ncommand = "true"\n')
    wait_until(lambda: len({row["journal_position"] for row in group.cluster.get_json("schedulers")}) == 1)
    group.kill_members()
    time.sleep(1)  # Each etcd ends with its member.


def write_state_directories(cluster, path):
    group = Group(cluster, "--lease=2s")
    run_generation(group, "early")
    lost_directory = group.save_directory(1)
    for index in (1, 2):
        group.replace_directory(index, None)
    for _ in range(2):
        run_generation(group, "abandoned")
    abandoned_directory = group.save_directory(0)
    for index in range(3):
        group.replace_directory(index, lost_directory if index == 1 else None)
    run_generation(group, "final")
    group.replace_directory(0, abandoned_directory)
    path.mkdir()
    # Each segment is preallocated with 1 MiB.
    with tarfile.open(path / ARCHIVE_NAME, "w:xz") as archive:
        for index, directory in enumerate(group.directories):
            for name in ("journal", "graphs", "group-generation"):
                archive.add(directory / name, f"state-{index}/{name}")


def show_bug(cluster):
    shutil.unpack_archive(install_results(cluster, write_state_directories) / ARCHIVE_NAME, cluster.directory)
    group = Group(cluster, "--lease=2s")
    group.directories = [cluster.directory / f"state-{index}" for index in range(3)]
    group.start_members()
    group.wait_for_all_members()
    job_names = [job["name"] for job in cluster.get_json("jobs")]
    if "final" not in job_names:
        return f"the group has lost the acknowledged job `final`, and has {job_names}"


run_scenario(show_bug)
