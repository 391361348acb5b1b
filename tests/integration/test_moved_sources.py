"""`collect --overwrite` keeps a file of its job that has moved to a result path since the submit."""

import shutil

import pytest
from harness import read_tree

TASK = '\ntasks.t = { outputs = ["x"], results = ["x"], command = "echo new > out/x", %s }'
READER = TASK % 'inputs = ["files/input"]'


def submit_project(cluster, source, name):
    """Submits a job that reads project/`name` as its `source`, and returns the path of that file."""
    path = cluster.directory / "project" / name
    path.parent.mkdir(parents=True)
    (cluster.directory / "cells.csv").write_text(f"sample,path\nS1,{path}\n")
    job_text = {
        "file": f'files.input = "{path}"' + READER,
        "directory": f'files.input = "{path.parent}"' + READER,
        "cell": 'tables = ["cells.csv"]\ntasks.u = { for = ["sample"], command = "true" }' + TASK % "cpus = 1",
        "sheet": f'tables = ["{path}"]' + TASK % "cpus = 1",
        "job": TASK % "cpus = 1",
    }[source]
    path.write_text(job_text if source == "job" else "sample\nS1\n")
    cluster.run("submit", path if source == "job" else cluster.write_job(job_text))
    return path


def check_collect_is_refused(cluster, results):
    files = read_tree(results)
    assert "new location of" in cluster.run("collect", 1, "--results", results, "--overwrite", exit_code=2).stderr
    assert read_tree(results) == files
    (results / "t/x").unlink()
    cluster.run("collect", 1, "--results", results, "--overwrite")
    assert read_tree(results) == {"t/x": "new\n"}


@pytest.mark.parametrize("source", ["file", "directory", "cell", "sheet", "job"])
def test_source_in_a_renamed_project_is_kept(cluster, results, source):
    path = submit_project(cluster, source, "t/x")
    if source == "job":
        path.write_text(path.read_text() + "\n# An edit after the submit.\n")
    path.parents[1].rename(results)
    check_collect_is_refused(cluster, results)


@pytest.mark.parametrize("source", ["file", "sheet", "job"])
def test_source_that_was_moved_to_a_result_path_is_kept(cluster, results, source):
    path = submit_project(cluster, source, "original")
    (results / "t").mkdir(parents=True)
    path.rename(results / "t/x")
    path.write_text("another file")
    check_collect_is_refused(cluster, results)


@pytest.mark.parametrize("is_source_deleted", [False, True])
def test_file_that_only_resembles_a_source_is_replaced(cluster, results, is_source_deleted):
    path = submit_project(cluster, "file", "original")
    (results / "t").mkdir(parents=True)
    shutil.copy(path, results / "t/x")
    if is_source_deleted:
        (results / "t/x").write_text(path.read_text().upper())
        path.unlink()
    cluster.run("collect", 1, "--results", results, "--overwrite")
    assert read_tree(results) == {"t/x": "new\n"}


@pytest.mark.parametrize("change", ["linked", "extended", "renamed"])
def test_source_directory_that_was_moved_and_changed_is_kept(cluster, results, change):
    project = cluster.directory / "project"
    directory = project / ("reads" if change == "renamed" else "t")
    directory.mkdir(parents=True)
    (directory / "x").write_text("source\n")
    link = cluster.directory / "current"
    link.symlink_to(directory)
    cluster.run("submit", cluster.write_job(f'files.input = "{link if change == "linked" else directory}"' + READER))
    if change != "renamed":
        (directory / "x.fai").write_text("index\n")
    directory.rename(project / "t")
    project.rename(results)
    assert "new location of" in cluster.run("collect", 1, "--results", results, "--overwrite", exit_code=2).stderr
    assert (results / "t/x").read_text() == "source\n"
    (results / "t").rename(results / "kept")
    cluster.run("collect", 1, "--results", results, "--overwrite")
    assert (results / "t/x").read_text() == "new\n"


def test_other_directory_is_overwritten_after_a_source_directory_was_deleted(cluster, results):
    shutil.rmtree(submit_project(cluster, "directory", "reads/x").parent)
    (results / "t").mkdir(parents=True)
    (results / "t/x").write_text("old\n")
    cluster.run("collect", 1, "--results", results, "--overwrite")
    assert read_tree(results) == {"t/x": "new\n"}
