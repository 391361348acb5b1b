"""A task's temporary files are private and are deleted, with and without `constant_directory`."""

import subprocess

import pytest
from harness import make_wait_command, read_tree, wait_until
from test_temporary_directory import PRINT_JAVA_DIRECTORY, make_task

pytestmark = pytest.mark.parametrize("is_constant", [False, True])


def find_scratch_files(directory):
    """Unlike Path.rglob, find continues if the worker deletes a directory meanwhile."""
    return subprocess.run(["find", directory, "-name", "scratch.*"], capture_output=True, text=True).stdout.split()


@pytest.mark.parametrize("directory", ["$TMPDIR", f"$({PRINT_JAVA_DIRECTORY})"], ids=["tmpdir", "java"])
def test_cancel_deletes_temporary_files(start_cluster, tmp_path, directory, is_constant):
    cluster = start_cluster(worker_count=1)
    command = f'touch "{directory}/scratch.1" {tmp_path}/written; {make_wait_command(tmp_path / "never")}'
    job_id = cluster.submit([{"name": "t", "command": command, "constant_directory": is_constant}])
    wait_until((tmp_path / "written").exists)
    assert len(find_scratch_files(cluster.directory)) == 1
    cluster.run("cancel", job_id)
    wait_until(lambda: not find_scratch_files(cluster.directory), "the temporary file is deleted")


def test_temporary_files_end_with_their_task(start_cluster, tmp_path, results, is_constant):
    cluster = start_cluster(worker_count=1, cpus=1)
    command = '[ -z "$(ls -A "$TMPDIR")" ]; stat -Lc %a "$TMPDIR" > out/x; touch "$TMPDIR/scratch.$HANDOFF_TASK_NAME"'
    tasks = [make_task(f"t{index}", command, constant_directory=is_constant) for index in range(3)]
    last_command = f"{command}; touch {tmp_path}/written; {make_wait_command(tmp_path / 'release')}"
    inputs = [f"{task['name']}/x" for task in tasks]
    job_id = cluster.submit([*tasks, make_task("last", last_command, inputs=inputs, constant_directory=is_constant)])
    wait_until((tmp_path / "written").exists)
    wait_until(
        lambda: [path.rpartition(".")[2] for path in find_scratch_files(cluster.directory)] == ["last"],
        "only the running task has a temporary file",
    )
    (tmp_path / "release").touch()
    cluster.run("collect", job_id, "--results", results)
    assert list(read_tree(results).values()) == ["700\n"] * 4
