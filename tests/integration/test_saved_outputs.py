"""The saved output is what the task has left, or the task fails."""

import contextlib
from pathlib import Path

import pytest
from harness import make_wait_command, read_tree, wait_until
from test_background_processes import get_exit, make_tasks


def test_undeclared_chunk_in_a_moved_input_directory_fails_the_task(start_cluster):
    cluster = start_cluster(worker_count=1)
    job = """
        [axes]
        chunk = 3
        [tasks.split]
        outputs = ["chunks"]
        command = "mkdir out/chunks; for index in 0 1 2 3; do head -c 1M /dev/urandom > out/chunks/$index.fq; done"
        [tasks.move]
        inputs = ["split/chunks"]
        outputs = ["chunks/{chunk}.fq"]
        command = "rmdir out/chunks; mv in/split/chunks out/"
    """
    assert "out/chunks/3.fq" in cluster.run("run", cluster.write_job(job), exit_code=1).stderr


def test_late_write_to_a_finished_sandbox_reaches_no_other_task(start_cluster, tmp_path, results):
    cluster = start_cluster(worker_count=1, cpus=1)
    names = [f"t{index}" for index in range(6)]
    tasks = [
        {"name": name, "command": f"pwd >> {tmp_path}/paths; touch out/y", "outputs": ["y"], "inputs": inputs}
        for name, inputs in zip(names, [[], *([f"{name}/y"] for name in names)], strict=False)
    ]
    command = f"touch {tmp_path}/started; {make_wait_command(tmp_path / 'written')}; echo own >> out/x"
    job_id = cluster.submit([*tasks, *make_tasks({"last": command}, inputs=[f"{names[-1]}/y"])])
    wait_until((tmp_path / "started").exists)
    for path in (tmp_path / "paths").read_text().split():
        with contextlib.suppress(FileNotFoundError):
            Path(path, "out/x").write_text("late\n")
    (tmp_path / "written").touch()
    cluster.run("collect", job_id, "--results", results)
    assert read_tree(results) == {"last/x": "own\n"}


@pytest.mark.parametrize("target", ["/proc/version", "/sys/devices/system/cpu/online"])
def test_link_to_a_file_whose_size_is_not_its_length_fails_only_its_task(start_cluster, results, target):
    cluster = start_cluster(worker_count=1)
    tasks = make_tasks({"t": f"mkdir out/x; ln -s {target} out/x/link", "empty": "mkdir out/x; touch out/x/file"})
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert read_tree(results) == {"empty/x/file": ""}
    assert "does not have its size" in get_exit(cluster, "t")["message"]
    assert cluster.get_tasks(1)["t"]["attempt_count"] == 1


def test_link_of_a_container_is_not_saved_with_the_file_of_the_host(start_cluster, tmp_path, results):
    for name in ("host", "image"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "genome").write_text(name)
    outside_links = {
        "file": f"ln -s {tmp_path}/host/genome out/x",
        "directory": f"mkdir out/x; ln -s {tmp_path}/host/genome out/x/genome",
    }
    inside_link = {"inside": "printf own > $TMPDIR/file; ln -s $TMPDIR/file out/x"}
    wrapper = f"bwrap --dev-bind / / --ro-bind {tmp_path}/image {tmp_path}/host"
    tasks = make_tasks(outside_links | inside_link, wrapper=wrapper)
    tasks += make_tasks({"no-container": outside_links["file"]}, wrapper="env")
    cluster = start_cluster(worker_count=1)
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert read_tree(results) == {"inside/x": "own", "no-container/x": "host"}
    for name in outside_links:
        assert "copy it instead of linking" in get_exit(cluster, name)["message"]
