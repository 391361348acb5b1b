"""Which results of earlier releases stay current. Those releases recorded the paths that they found in a job."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from external_project import ALL_TASKS, TASKS_OF_A, Project
from harness import read_tree, wait_until

STORED_RESULTS = Path(__file__).parent / "stored_results"
# What release 0.5.0 records for a directory whose only file, a/b, has one byte and the modification time 1.
DIRECTORY_DIGEST = 5020209974259436273
KEEP = "--keep-external=*"


@pytest.fixture
def project(tmp_path):
    project = Project(tmp_path / "project")
    project.write_job(has_table=False)
    return project


def format_file_line(path):
    return f"external\t{path.stat().st_size}\t{path.stat().st_mtime_ns}\t{path}\t0\tend\n"


def downgrade_last_job(project, lines):
    """Replaces the records of the last submit by `lines`, as release 0.5.0 wrote them. Returns the job's token."""
    manifest = project.results / ".handoff/manifest"
    rows = [line.split("\t") for line in manifest.read_text().splitlines(keepends=True)]
    (submitted,) = (row for row in rows if row[0] == "submitted" and len(row) == 4)
    submitted[:] = [lines + "submitted", submitted[1], "end\n"]
    manifest.write_text("".join("\t".join(row) for row in rows if row[0] != "indexes"))
    return submitted[1]


def run_earlier_release(project, *names):
    lines = "".join(format_file_line(project.directory / name) for name in names)
    project.write_job()
    project.resume()
    return downgrade_last_job(project, lines)


def test_recorded_change_outdates_results_despite_the_choice_to_keep(project):
    run_earlier_release(project, "A", "B", "ref")
    project.write_job(has_table=False)
    assert "[external]" in project.resume(exit_code=2).stderr
    (project.directory / "B").chmod(0o600)
    project.write_job("reads", "ref", "program")
    assert project.list_remaining_tasks(KEEP) == []
    project.replace_file("A", "a")
    assert project.list_remaining_tasks(KEEP) == TASKS_OF_A
    assert project.list_remaining_tasks(KEEP, "--rerun-external=program") == ALL_TASKS


@pytest.mark.parametrize("is_recorded_later", [False, True])
def test_changed_file_without_a_recorded_change_is_not_kept_without_a_choice(project, is_recorded_later):
    run_earlier_release(project, "A", "B")
    project.replace_file("ref", "-")
    if is_recorded_later:
        run_earlier_release(project, "ref")
    project.write_job("ref")
    assert "new entries of [external]: ref." in project.resume(exit_code=2).stderr
    project.resume("--rerun-external=ref")
    assert project.read_call() == "A-B-"


@pytest.mark.parametrize(("copy_option", "is_changed"), [("-a", False), ("-a", True), ("-r", True)])
def test_copy_of_the_results_hides_no_change_of_an_unrecorded_file(project, copy_option, is_changed):
    run_earlier_release(project, "A", "B")
    if is_changed:
        project.replace_file("ref", "-")
    original = project.results.rename(project.directory / "original")
    subprocess.run(["cp", copy_option, original, project.results], check=True)
    project.write_job("reads", "ref")
    assert "new entries of [external]: ref." in project.resume("--keep-external=reads", exit_code=2).stderr
    choices = ["--keep-external=reads", "--rerun-external=ref"] if is_changed else [KEEP]
    assert project.list_remaining_tasks(*choices) == (ALL_TASKS if is_changed else [])
    project.resume(*choices)
    assert project.read_call() == ("A-B-" if is_changed else "A.B.")


def test_job_that_was_submitted_without_the_directory_is_not_kept_without_a_choice(cluster, results, tmp_path):
    program = tmp_path / "program"
    program.write_text("old")
    step = f"[tasks.read]\noutputs = ['o']\nresults = ['o']\ncommand = 'cp {program} out/o'\n"
    job = cluster.write_job(f"external = {{}}\n{step}")
    cluster.run("submit", job)
    wait_until(lambda: cluster.get_status(1)["state"] == "collecting")
    program.write_text("new")
    cluster.run("collect", 1, "--results", results)
    manifest = results / ".handoff/manifest"
    manifest.write_text(re.sub(r"^(submitted|indexes)\t.*\n", "", manifest.read_text(), flags=re.MULTILINE))
    job = cluster.write_job(f"external.program = '{program}'\n{step}inputs = ['external/program']")
    refusal = cluster.run("run", job, "--results", results, "--resume", exit_code=2).stderr
    assert "new entries of [external]: program." in refusal
    cluster.run("run", job, "--results", results, "--resume", "--rerun-external=program")
    assert read_tree(results) == {"read/o": "new"}


def test_deleted_file_keeps_its_results_and_is_compared_when_it_returns(project):
    run_earlier_release(project, "A", "B", "ref")
    (project.directory / "A").rename(project.directory / "archived")
    project.write_job("reads", "ref")
    assert " 0 remain" in project.resume(KEEP).stderr
    project.replace_file("A", "new")
    assert project.list_remaining_tasks(KEEP) == TASKS_OF_A
    (project.directory / "archived").rename(project.directory / "A")
    assert " 0 remain" in project.resume(KEEP).stderr


@pytest.mark.parametrize("is_recomputed", [False, True])
def test_change_that_the_earlier_release_has_recorded_outdates_only_older_results(project, is_recomputed):
    run_earlier_release(project, "A", "B", "ref")
    os.utime(project.directory / "A", (1, 1))
    if is_recomputed:
        (project.results / "sort/A/o").unlink()
    run_earlier_release(project, "A")
    project.write_job("reads", "ref")
    assert project.list_remaining_tasks(KEEP) == ([] if is_recomputed else TASKS_OF_A)


def test_result_that_was_made_while_its_file_was_missing_is_outdated(project):
    token = run_earlier_release(project, "A", "B", "ref")
    with (project.results / ".handoff/manifest").open("a") as manifest:
        manifest.write(f"missing\t{token}\t\t{project.directory / 'A'}\tend\n")
    project.write_job("reads", "ref")
    assert project.list_remaining_tasks(KEEP) == TASKS_OF_A


def test_recorded_directory_is_compared_by_its_digest(project):
    project.write_job()
    project.resume()
    (project.directory / "program").unlink()
    (project.directory / "program/a").mkdir(parents=True)
    project.replace_file("program/a/b", ".")
    downgrade_last_job(project, f"external\t0\t{DIRECTORY_DIGEST}\t{project.directory}/program/\t0\tend\n")
    project.write_job("program")
    assert project.list_remaining_tasks(KEEP) == []
    project.replace_file("program/a/b", "..")
    assert project.list_remaining_tasks(KEEP) == ALL_TASKS


def test_result_for_which_release_0_3_0_dropped_a_chunk_is_outdated(cluster, results):
    shutil.copytree(STORED_RESULTS / "dropped_chunk", results)
    job = cluster.write_job("""
        axes.chunk = ["1", "2"]
        [tasks.split]
        outputs = ["{chunk}.fq"]
        command = "for chunk in 1 2 3; do echo $chunk > out/$chunk.fq; done"
        [tasks.merge]
        inputs = ["split/*"]
        outputs = ["x"]
        results = ["x"]
        command = "cat in/split/* > out/x"
    """)
    resume = cluster.run("run", job, "--results", results, "--resume", "--ignore-env=*", exit_code=1)
    assert "a release before 0.4.0 ran split" in resume.stderr and "3.fq" in resume.stderr


def test_check_of_release_0_4_0_runs_again(cluster, results):
    """That release did not record which bytes a check had read."""
    split = {"name": "split", "command": "echo reads > out/x", "outputs": ["x"], "results": ["x"]}
    job = cluster.write_job([split, {"name": "check", "command": "test -s in/split/x", "inputs": ["split/x"]}])
    arguments = ["run", job, "--results", results, "--resume"]
    cluster.run(*arguments)
    manifest = results / ".handoff/manifest"
    manifest.write_text(manifest.read_text().replace("\nchecked\t", "\ncheck\t"))
    assert " 1 remain" in cluster.run(*arguments).stderr
    assert " 0 remain" in cluster.run(*arguments).stderr
    assert read_tree(results) == {"split/x": "reads\n"}
